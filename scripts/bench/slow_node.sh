#!/usr/bin/env bash
# Usage: slow_node.sh OUTPUT_DIRECTORY [FLAG of plenum bench]...
# Measures a 10:1 mix at a fixed rate while some nodes lack CPU time but answer their probes. Needs root, curl and jq.
# cluster.sh lists more variables.
#
#   FAULTS       default "none stalls quota"
#                stalls  stops the nodes for STALL_PERCENT of the time (default 66), in random periods of up to STALL_MS (default 60)
#                quota   confines each by a CPU cgroup to QUOTA_PERCENT (default 60) of the CPU time that it uses without a fault
#   SLOW_COUNT   number of slow nodes (default 2)
#   FRONT_ENDS   default "gateway healthy". "healthy" sends the load directly to the other nodes. Also the path of another plenum binary.
#   RATE         requests per second (default 11000)
#   ROUND_COUNT  default 1
set -euo pipefail
CLUSTER_SIZE=7
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/front_ends.sh"
: "${SLOW_COUNT:=2}" "${STALL_PERCENT:=66}" "${STALL_MS:=60}"
address=127.0.0.1:$((BASE_PORT + 90))
cgroups=()

# Runs until SIGTERM. The timeout of read is a sleep that starts no process.
stall_node() {
  local idle_input delay signal
  trap 'kill -CONT "$1"; exit' TERM
  exec {idle_input}<> <(:)
  while true; do
    for signal in STOP CONT; do
      delay=$((RANDOM * STALL_MS * 1000 / 32768 + 1))
      [[ $signal == STOP ]] || delay=$((delay * (100 - STALL_PERCENT) / STALL_PERCENT + 1))
      printf -v delay %d.%06d $((delay / 1000000)) $((delay % 1000000))
      kill "-$signal" "$1"
      read -rt "$delay" -u "$idle_input" || true
    done
  done
}

get_cpu_ticks() { awk '{ print $14 + $15 }' "/proc/$1/stat"; }

# Usage: set_quota MICROSECONDS. Limits each of cgroups in periods of 100 ms; -1 is no limit.
set_quota() {
  for cgroup in "${cgroups[@]}"; do
    if [[ -e $cgroup/cpu.max ]]; then echo "${1/#-1/max}" >"$cgroup/cpu.max"; else echo "$1" >"$cgroup/cpu.cfs_quota_us"; fi
  done
}

# Usage: measure_fault FRONT_END FAULT ROUND
measure_fault() {
  local index pids=() endpoints report request_count slow_count
  report=$output_directory/$(basename "$1")-$2-$3.json
  endpoints=$(cut -d , -f "$((SLOW_COUNT + 1))-" <<<"$PLENUM_ENDPOINTS")
  if [[ $1 != healthy ]]; then
    start_gateway "${1/#gateway/$PLENUM}" --drain-delay 0s --admin-listen "127.0.0.1:$((BASE_PORT + 290))" 2>>"$output_directory/gateway.log" &
    pids+=($!) endpoints=http://$address
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "$endpoints/-/ready"
  fi
  [[ $2 != quota ]] || set_quota "$quota_us"
  for ((index = 0; index < SLOW_COUNT; index++)); do
    [[ $2 != stalls ]] || { stall_node "${node_pids[index]}" & pids+=($!); }
  done
  slow_count=$(count_slow_node_requests)
  "${generator[@]}" --skip-prefill --endpoints "$endpoints" --output "$report" >/dev/null 2>>"$output_directory/generator.log"
  get_metrics 90 >"${report%.json}.metrics"
  request_count=$(get_metric 90 gateway_responses_total)
  echo "front_end=$(basename "$1") fault=$2 $(summarize_report "$report" get) p999_ms=$(get_figure "$report" get p999_ms)" \
    "put_p99_ms=$(get_figure "$report" overwrite p99_ms) failovers=$(get_metric 90 gateway_failovers_total)" \
    "slow_node_percent=$(calculate %.2f "($(count_slow_node_requests) - $slow_count) * 100 / ($request_count + 1)")"
  set_quota -1
  ((${#pids[@]} == 0)) || { kill "${pids[@]}" && wait "${pids[@]}"; }
}

count_slow_node_requests() {
  local index count=0
  for ((index = 0; index < SLOW_COUNT; index++)); do ((count += $(get_metrics "$index" |
    awk '/^plenum_s3_requests_total/ && !/Health/ { sum += $NF } END { printf "%.0f", sum }'), 1)); done
  echo "$count"
}

prepare_nodes "$@"
trap 'delete_cluster; ((${#cgroups[@]} == 0)) || rmdir "${cgroups[@]}"; clean_up' EXIT
create_cluster "$CLUSTER_SIZE"
divide_cpus
start_nodes "$CLUSTER_SIZE"
generator+=(--sizes 1KiB-16KiB --keys 5000 --mix "get=10,overwrite=1" --rate "${RATE:-11000}" --connections 1024 --warmup 2s --duration 6s "${@:2}")
"${generator[@]}" --prefill-only --connections 70 2>"$output_directory/generator.log"
ticks=$(get_cpu_ticks "${node_pids[0]}")
"${generator[@]}" --skip-prefill --warmup 0s --duration 2s >/dev/null 2>>"$output_directory/generator.log"
quota_us=$((($(get_cpu_ticks "${node_pids[0]}") - ticks) * 1000 * ${QUOTA_PERCENT:-60} / 2 / $(getconf CLK_TCK)))
for ((index = 0; index < SLOW_COUNT; index++)); do
  create_cgroup cpu "-$index"
  cgroups+=("$cgroup")
  join_cgroup "${node_pids[index]}"
done
for ((round = 1; round <= ${ROUND_COUNT:-1}; round++)); do
  for fault in ${FAULTS:-none stalls quota}; do
    for front_end in ${FRONT_ENDS:-gateway healthy}; do measure_fault "$front_end" "$fault" "$round"; done
  done
done
