#!/bin/bash
# Measures one gateway, or HAProxy as a proxy, on one core against the load that h2load offers.
# Needs Linux, jq, h2load and haproxy. docs/rider-api.md has the results.
#
# usage: gateway-load.sh on|off|haproxy SERVER_CPU CHAIN_CPUS CLIENT_CPUS LOAD...
#   LOAD is a rate in requests/s over h2c, or h2c or http1 for the capacity in a closed loop.
set -euo pipefail
server=$1 server_cpu=$2 chain_cpus=$3 client_cpus=$4
shift 4
marisol=${MARISOL:-$(dirname "$0")/../marisol}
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

read_cpu_ticks() {
  awk '{print $14 + $15}' "/proc/$server_pid/stat"
}

# h2load logs status 0 for an HTTP/1.1 response without a reason phrase, as HAProxy sends.
measure_load() {
  case $1 in
    h2c) options=(-m $((3200 / client_count))) ;;
    http1) options=(--h1 -c $((400 / client_count))) ;;
    *) options=(-m 1000000 --rps $(($1 / client_count))) ;;
  esac
  taskset -c "$client_cpus" h2load -D "$duration_seconds" -c 1 -m 1000 --rps 100 -H ':method: PUT' \
    -d "$work_directory/booking" "$url/v1/trains/99/days/0/bookings/b" >"$work_directory/bookings" &
  local client_pids=($!) start_ticks
  start_ticks=$(read_cpu_ticks)
  # Threads of one h2load would contend for its log, at about 700,000 requests/s.
  for index in $(seq "$client_count"); do
    taskset -c "$client_cpus" h2load -D "$duration_seconds" "${options[@]}" \
      -i "$work_directory/urls" --log-file "$work_directory/log-$index" >/dev/null &
    client_pids+=($!)
  done
  wait "${client_pids[@]}"
  local tick_count=$(($(read_cpu_ticks) - start_ticks))
  awk -v load="$1" -v seconds="$duration_seconds" -v cpu_us=$((tick_count * 10000)) \
    -v bookings="$(awk '/^status codes/ {print $3 "/" $3 + $7 + $9}' "$work_directory/bookings")" '
    $2 >= 0 && $2 < 300 && $3 <= 1e6 { answered++ }
    $2 == 503 { refused++; late += $3 > 5e4 }
    END { printf "%s: ended %d/s, answered in 1 s %d/s, refused %d/s, late refusals %d, bookings %s, %.2f us each\n",
      load, NR / seconds, answered / seconds, refused / seconds, late, bookings, cpu_us / NR }' "$work_directory"/log-*
  rm "$work_directory"/log-*
}

if [ "$server" = haproxy ]; then start_haproxy; else start_chain; fi
echo '{"rider":1}' >"$work_directory/booking"
for index in $(seq 0 499); do
  echo "$url/v1/trains/$((index % 50))/days/$((index / 50))/availability"
done >"$work_directory/urls"
for load in h2c http1; do measure_load $load >/dev/null; done
taskset -acp "$server_cpu" "$server_pid" >/dev/null
for load in "$@"; do measure_load "$load"; done
