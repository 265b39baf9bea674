#!/usr/bin/env bash
# Usage: slow_clients.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5 or --sizes lab]
# Runs the lab load while node 0 also serves slow clients: viewers of tiles of 1 to 3 MB and scan downloads at 1.5 MB/s, and
# uploads at 0.25 MB/s. Each round has two windows in which the slow clients' processes are stopped, and one in which they
# run. Prints the GET p99 through node 0 in each round, its median ratios to the first window, the slow clients' figures
# and the node's peak memory. cluster.sh and timeline.sh list more variables.
#
#   VIEWER_COUNT, SCAN_COUNT, UPLOAD_COUNT  default 1500, 200 and 200. Each upload stores about 12 MB on each node.
#   VIEWER_LINK_RATE  bytes per second of each viewer (default 1.5MB)
#   ROUND_COUNT     default 10. A round has five phases, of 2 s by default and at most 5 s.
#   SLOW_CPUS       taskset list for the slow clients (default: GENERATOR_CPUS)
#   SERVER          "floor" replaces the local cluster by one plenum bench floor, to show what the bytes cost any server
set -euo pipefail
: "${VIEWER_COUNT:=1500}" "${SCAN_COUNT:=200}" "${UPLOAD_COUNT:=200}" "${VIEWER_LINK_RATE:=1.5MB}" "${ROUND_COUNT:=10}" "${PHASE_SECONDS:=2}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"

readonly ROUND=("healthy:true" "control:true" "resuming:resume_slow_clients" "slow_clients:true" "stopping:signal_slow_clients STOP")
# With equal sizes, all viewers would send each request at the same moment.
readonly tiles=(--sizes 1MB-3MB --keys 100 --skew 0) scans=(--sizes 32MB --keys 2)

# Usage: start_group NAME [flags of plenum bench]
start_group() {
  taskset -c "${SLOW_CPUS:-$GENERATOR_CPUS}" "$GENERATOR" bench --endpoints "$AWS_ENDPOINT_URL" --skip-prefill --warmup 0s \
    --duration 1h --timeout 10m --output "$output_directory/$1.json" "${@:2}" >"$output_directory/$1.txt" 2>&1 &
  group_pids+=($!)
}

signal_slow_clients() { ((${#group_pids[@]} == 0)) || kill "-$1" "${group_pids[@]}"; }

resume_slow_clients() {
  signal_slow_clients CONT
  is_generator && ((${#group_pids[@]} == 0)) || return 0
  start_group viewers "${tiles[@]}" --mix get --link-rate "$VIEWER_LINK_RATE" --connections "$VIEWER_COUNT"
  start_group scans "${scans[@]}" --mix get --link-rate 1.5MB --connections "$SCAN_COUNT"
  start_group uploads --sizes 1MB-6MB --mix put --link-rate 0.25MB --connections "$UPLOAD_COUNT"
}

start_floor() {
  if is_local_node 0; then
    taskset -c "$SERVER_CPUS" "$GENERATOR" bench floor --listen "$listen_host:$BASE_PORT" --memory 32GiB >/dev/null &
    echo $! >"$cluster_directory/node-0/pid"
  fi
  PLENUM_ENDPOINTS=$AWS_ENDPOINT_URL other_nodes=()
  wait_until curl --silent --noproxy '*' --output /dev/null "$AWS_ENDPOINT_URL"
}

# Usage: get_phase_p99 PHASE_INDEX
get_phase_p99() {
  get_read_p99 "$output_directory/slow_clients.json" "${other_nodes[@]}" --from $(($1 * PHASE_SECONDS)) --to $((($1 + 1) * PHASE_SECONDS))
}

print_ratios() {
  local index
  for ((index = 0; index < ${#PHASES[@]}; index += ${#ROUND[@]})); do
    echo "[$(get_phase_p99 "$index"), $(get_phase_p99 $((index + 1))), $(get_phase_p99 $((index + 3)))]"
  done | jq --slurp --raw-output 'def get_median: sort | (.[length / 2 | floor] + .[(length - 1) / 2 | floor]) * 50 | round / 100;
    (.[] | "healthy_p99_ms=\(.[0]) control_p99_ms=\(.[1]) slow_clients_p99_ms=\(.[2])"),
    "median: healthy_p99_ms=\(map(.[0]) | get_median) control_ratio=\(map(.[1] / .[0]) | get_median) ratio=\(map(.[2] / .[0]) | get_median)"'
}

prepare_nodes "$@"
shift
create_cluster "$CLUSTER_SIZE"
PHASES=() group_pids=() exit_status=0 other_nodes=(--exclude "$(seq -s , $((CLUSTER_SIZE - 1)))")
for ((round = 0; round < ROUND_COUNT; round++)); do PHASES+=("${ROUND[@]}"); done
if [[ ${SERVER:-} == floor ]]; then start_floor; else start_nodes "$CLUSTER_SIZE"; fi
trap 'signal_slow_clients CONT 2>/dev/null || true; clean_up' EXIT
{
  "${generator[@]}" "${tiles[@]}" --connections 7 --prefill-only
  "${generator[@]}" "${scans[@]}" --prefill-only
  run_timeline slow_clients "Lab load beside slow clients" "" "$@" || exit_status=1
} >"$output_directory/generator.log" 2>&1
signal_slow_clients CONT
signal_slow_clients TERM
print_ratios
for pid in "${group_pids[@]}"; do wait "$pid" || exit_status=1; done
for name in slow_clients viewers scans uploads; do
  jq --raw-output --arg name "${name/slow_clients/lab}" '.summary[-1] | "group=\($name) requests=\(.count) errors=\(.errors // 0)"' \
    "$output_directory/$name.json"
done
echo "peak_memory_mib=$(get_peak_memory_mib 0)"
exit "$exit_status"
