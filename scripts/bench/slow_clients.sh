#!/usr/bin/env bash
# Usage: slow_clients.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5 or --sizes lab]
# Runs the lab load alone, and then while node 0 also serves slow clients, which all start at once: viewers of tiles of 1 to
# 3 MB and scan downloads at 1.5 MB/s, and uploads at 0.25 MB/s. Prints the lab load's GETs through node 0 in each phase, each
# group's errors and time to the first byte, and the node's peak memory. cluster.sh and timeline.sh list more variables.
#
#   VIEWER_COUNT, SCAN_COUNT, UPLOAD_COUNT  default 1500, 200 and 200. Each upload stores about 10 MB on each node.
#   VIEWER_LINK_RATE  bytes per second of each viewer (default 1.5MB)
#   SLOW_CPUS       taskset list for the slow clients (default: GENERATOR_CPUS)
#   SERVER          "floor" replaces the local cluster by one plenum bench floor, to show what the bytes cost any server
set -euo pipefail
: "${VIEWER_COUNT:=1500}" "${SCAN_COUNT:=200}" "${UPLOAD_COUNT:=200}" "${VIEWER_LINK_RATE:=1.5MB}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"

readonly PHASES=("healthy:true" "slow_start:start_slow_clients" "slow_steady:true" "slow_steady:true")
# With equal sizes, all viewers would send each request at the same moment.
readonly tiles=(--sizes 1MB-3MB --keys 100 --skew 0) scans=(--sizes 32MB --keys 2)

# Usage: start_group NAME [flags of plenum bench]
start_group() {
  taskset -c "${SLOW_CPUS:-$GENERATOR_CPUS}" "$GENERATOR" bench --endpoints "$AWS_ENDPOINT_URL" --skip-prefill --warmup 0s \
    --duration "$((3 * PHASE_SECONDS))s" --timeout 10m --output "$output_directory/$1.json" "${@:2}" \
    >"$output_directory/$1.txt" 2>&1 &
  group_pids+=($!)
}

start_slow_clients() {
  is_generator || return 0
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

# Usage: print_group NAME. The first byte of an upload's response follows its body, so it is left out.
print_group() {
  jq --raw-output -L "$(dirname "$0")" --arg name "$1" 'include "quantile";
    (.summary[-1] | "group=\($name) requests=\(.count) megabytes_per_second=\(.megabytes_per_second | round) errors=\(.errors // 0)")
    + if $name == "uploads" then "" else .first_byte_delay
      | " first_byte_p99_ms=\(get_quantile_ms(0.99)) first_byte_max_ms=\(.max_us / 1000 | round)" end' "$output_directory/$1.json"
}

prepare_nodes "$@"
shift
create_cluster "$CLUSTER_SIZE"
group_pids=() exit_status=0 other_nodes=(--exclude "$(seq -s , $((CLUSTER_SIZE - 1)))")
if [[ ${SERVER:-} == floor ]]; then start_floor; else start_nodes "$CLUSTER_SIZE"; fi
{
  "${generator[@]}" "${tiles[@]}" --connections 7 --prefill-only
  "${generator[@]}" "${scans[@]}" --prefill-only
  run_timeline lab "Lab load beside slow clients" "" "$@" || exit_status=1
} >"$output_directory/generator.log" 2>&1
for pid in "${group_pids[@]}"; do wait "$pid" || exit_status=1; done
summarize_phases lab "${other_nodes[@]}"
for name in lab viewers scans uploads; do print_group "$name"; done
echo "peak_memory_mib=$(get_peak_memory_mib 0)"
exit "$exit_status"
