#!/bin/bash
# Measures one gateway, or HAProxy as a proxy, on one core against the load offered to it.
# Needs Linux, jq, h2load and haproxy. docs/rider-api.md has the results.
#
# usage: gateway-load.sh CONTROLS|haproxy SERVER_CPU CHAIN_CPUS CLIENT_CPUS PROTOCOL:LOAD...
#   PROTOCOL is h2c or http1. Each measurement begins with the capacity in a closed loop. LOAD is:
#     a rate in requests/s, or a multiple of the capacity such as 5x, from OpenLoopRiders.java;
#     such a load and :h2load, from h2load;
#     surge, for 70% of the capacity, twice the capacity for 3 s, and three retries.
set -euo pipefail
server=$1 server_cpu=$2 chain_cpus=$3 client_cpus=$4
shift 4
directory=$(dirname "$0")
marisol=${MARISOL:-$directory/../marisol}
duration_seconds=${DURATION_SECONDS:-5}
client_count=$(taskset -c "$client_cpus" nproc)
work_directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$work_directory"' EXIT

start_chain() {
  taskset -c "$chain_cpus,$client_cpus" "$marisol" up steady --controls "$server" --scale 1 \
    --output "$work_directory/chain" --set inventory.trains=100 --set cache.ttl=600s \
    --set 'topology={gateways: 1, booking_nodes: 2, cache_nodes: 2, store_shards: 1, replicas: 1}' \
    >"$work_directory/chain.log" &
  until [ -s "$work_directory/chain/cluster.json" ]; do
    kill -0 $!
    sleep 0.2
  done
  url=$(jq -r '.gateways[0]' "$work_directory/chain/cluster.json")
  server_pid=$(jq '.nodes[0].pid' "$work_directory/chain/cluster.json")
  for pid in $(jq '.nodes[1:][].pid' "$work_directory/chain/cluster.json"); do
    taskset -acp "$chain_cpus" "$pid" >/dev/null
  done
}

# The backend answers with a body as long as the gateway's.
start_haproxy() {
  local common='defaults\n mode http\n timeout connect 1s\n timeout client 15s\n timeout server 1s\n'
  printf "$common"'frontend backend\n bind 127.0.0.1:18481 proto h2
    http-request return status 200 content-type application/json string %0220d\n' 0 \
    >"$work_directory/backend.cfg"
  printf 'global\n nbthread 1\n tune.h2.max-concurrent-streams 10000\n'"$common"'listen proxy
    bind 127.0.0.1:18480\n http-reuse always\n server backend 127.0.0.1:18481 proto h2\n' \
    >"$work_directory/proxy.cfg"
  taskset -c "$chain_cpus" haproxy -db -f "$work_directory/backend.cfg" &
  haproxy -db -f "$work_directory/proxy.cfg" &
  server_pid=$! url=http://127.0.0.1:18480
  sleep 1
}

run_h2load() {
  taskset -c "$client_cpus" h2load "$@"
}

measure_capacity() {
  local options=(-c 4 -m 800)
  if [ "$1" = http1 ]; then options=(--h1 -c 400); fi
  run_h2load -D "$2" -t 2 "${options[@]}" -i "$work_directory/urls" |
    awk '/^finished in/ {print int($4)}'
}

# Prints the rows of OpenLoopRiders for the protocol $1, $2 retries and the RATE:SECONDS from $4 on.
# An overload of the capacity $3 and a pause come first, for 40 rows, to compile the riders' code.
run_riders() {
  local protocol=$1 retry_count=$2 phases=() pids=() start_millis=$(($(date +%s%3N) + 3000))
  for phase in "$((2 * $3)):0.5" "$(($3 / 4)):3.5" "${@:4}"; do
    phases+=("$((${phase%:*} / client_count)):${phase#*:}")
  done
  for index in $(seq "$client_count"); do
    taskset -c "$client_cpus" java -XX:+UseSerialGC -Xms500m -Xmn400m -XX:+AlwaysPreTouch \
      -cp "$work_directory" OpenLoopRiders "${url##*:}" "$protocol" "$retry_count" "$start_millis" \
      "${phases[@]}" >"$work_directory/log-$index" &
    pids+=($!)
  done
  wait "${pids[@]}"
  cat "$work_directory"/log-*
}

measure_with_riders() {
  run_riders "$1" 0 "$2" "$3:$duration_seconds" | awk -v seconds="$duration_seconds" '
    $1 >= 40 { answered += $3; refused += $4; late += $5; unsent += $6; if ($7 > lag) lag = $7 }
    END { printf "answered in 1 s %d/s, refused %d/s, late refusals %d, no socket %d/s, rider lag %d ms",
      answered / seconds, refused / seconds, late, unsent / seconds, lag }'
}

# Threads of one h2load would contend for its log. It logs status 0 for HAProxy's HTTP/1.1.
measure_with_h2load() {
  local options=(-m 1000000 --rps $(($2 / client_count))) pids=()
  if [ "$1" = http1 ]; then options=(--h1 -c 1000 --rps $(($2 / client_count / 1000))); fi
  for index in $(seq "$client_count"); do
    run_h2load -D "$duration_seconds" "${options[@]}" -i "$work_directory/urls" \
      --log-file "$work_directory/log-$index" >/dev/null &
    pids+=($!)
  done
  wait "${pids[@]}"
  awk -v seconds="$duration_seconds" '
    $2 >= 0 && $2 < 300 && $3 <= 1e6 { answered++ }
    $2 == 503 { refused++; late += $3 > 5e4 }
    END { printf "answered in 1 s %d/s, refused %d/s, late refusals %d",
      answered / seconds, refused / seconds, late }' "$work_directory"/log-*
}

# The surge ends with row 89. Recovery is when every later row has 90% goodput.
measure_surge() {
  run_riders "$1" 3 "$2" "$(($2 * 7 / 10)):2" "$(($2 * 2)):3" "$(($2 * 7 / 10)):6" | awk '
    { requests[$1] += $2; answered[$1] += $3 }
    END { for (row = 90; row in requests; row++) if (answered[row] < 0.9 * requests[row]) last = row - 89
      printf "last goodput under 90%% at %.1f s of 6 s after the surge", last / 10 }'
}

measure_load() {
  local protocol load client capacity
  IFS=: read -r protocol load client <<<"$1"
  capacity=$(measure_capacity "$protocol" 2)
  if [[ $load = *x ]]; then load=$((${load%x} * capacity)); fi
  printf '%s: capacity %d/s, ' "$1" "$capacity"
  # Bookings last through the riders' start, their warm-up and the overload.
  local booking_seconds=$((duration_seconds + 7))
  if [ "$load" = surge ]; then booking_seconds=12; fi
  if [ "$client" = h2load ]; then booking_seconds=$duration_seconds; fi
  run_h2load -D "$booking_seconds" -c 1 -m 1000 --rps 100 -H ':method: PUT' \
    -d "$work_directory/booking" "$url/v1/trains/99/days/0/bookings/b" >"$work_directory/bookings" &
  local booking_pid=$!
  if [ "$load" = surge ]; then
    measure_surge "$protocol" "$capacity"
  elif [ "$client" = h2load ]; then
    measure_with_h2load "$protocol" "$load"
  else
    measure_with_riders "$protocol" "$capacity" "$load"
  fi
  wait "$booking_pid"
  awk '/^status codes/ {print ", bookings " $3 "/" $3 + $7 + $9}' "$work_directory/bookings"
  rm "$work_directory"/log-*
}

javac -d "$work_directory" "$directory/OpenLoopRiders.java"
if [ "$server" = haproxy ]; then start_haproxy; else start_chain; fi
echo '{"rider":1}' >"$work_directory/booking"
for index in $(seq 0 499); do
  echo "$url/v1/trains/$((index % 50))/days/$((index / 50))/availability"
done >"$work_directory/urls"
for protocol in h2c http1; do measure_capacity $protocol 5 >/dev/null; done
taskset -acp "$server_cpu" "$server_pid" >/dev/null
for load in "$@"; do measure_load "$load"; done
