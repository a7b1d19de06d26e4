# Units of a rate CSV

## Problem

The reader searched a header for anything like a unit, and took seconds when it found none. These files loaded with exit
status 0 and a wrong profile:

| file | read as | error |
|---|---|--:|
| series `{handler="/m/search"}` | per minute | 60x too low |
| `requestsPerMinute`, `throughput_rpm`, counts per minute bucket | per second | 60x too high |
| time column `minute` | seconds | 60x too short |
| `elapsedMs`, epoch microseconds | seconds, milliseconds | 1,000x too long |
| `20270108180000` | epoch milliseconds | uneven |

## Options

1. More patterns, with seconds as the fallback. Every header that no pattern knows is still misread silently.
2. Always require `rate_unit` and `time_format`. Never wrong, but it refuses `time (s),req/s`, which has one reading.
3. A key, or a header that is only plain words and a unit; otherwise a refusal that names the key.

Option 3 was chosen. Two inferences remain. The header `rate` means requests/s, as the scenario key does. A number from
1e9 to 2e9 times a power of 1,000 is an epoch time, which no date without separators after 1999 can be. Every command
prints the rows, span and peak, so a wrong column shows before the run. The heuristic for spreadsheet serial dates went
with the fallback.

## Multipliers

"Only plain words and a unit" still dropped the words. `K req/s`, `Requests (000s) per minute` and `Million requests per hour`
were read 1,000 or 1,000,000 times too low, which turned the tutorial's no-go into a go. A list of multipliers alone would
misread the next one, such as `lakh` or `per node`. Now every word must be a multiplier, a unit or one of about 35 names
for traffic, and any other is refused by name. So is a multiplier in a row above the header. The cost is that `Checkout req/s` needs `rate_unit`.

## A day at one row a second

Averaging down to the old limit of 10,000 points would flatten spikes, which are triggers, so the limit rose to 100,000
and the YAML limit to 8 million characters, since `scenario.yaml` holds every point. SnakeYAML checks its own size limit
only between tokens and copies its buffer as one token grows, which is why a 30 MB scalar was not refused promptly. The
text is now measured before it is parsed.
