# A generator lags on a machine with steal time

## The question for a cluster

Seven of eleven runs of `national-release` on virtual machines were invalid, each because one generator fell over 250 ms behind. Such a generator needs half a core, and its host of eight still had over two.
No local machine has such steal time, so only virtual machines can show:

1. Does the hypervisor stop a whole machine or single cores, and for how long? Does it treat a core that sleeps worse than one that spins?
2. Is the lag a shortage of one thread's CPU, or the collector's pauses, whose threads must wake each other on other cores?

About one machine in four is badly affected at a time, so this takes 12 machines of 8 cores for five minutes.

The first probes showed that a core which never sleeps loses little. That leaves a third question, for 16 machines and four minutes:

3. Does it help if the generator's loop spins, or if threads of idle priority keep all cores from sleeping? Or is the gain lost once every core does so?
