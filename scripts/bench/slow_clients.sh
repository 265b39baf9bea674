#!/usr/bin/env bash
# Usage: slow_clients.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load, alone and while node 0 also serves slow clients: viewers of 2 MB tiles and downloads of scans at
# 1.5 MB/s, and uploads at 0.5 MB/s. Prints the lab load's GETs through node 0 in each phase, the slow clients' figures and
# the node's peak memory. cluster.sh and timeline.sh list more variables.
#
#   VIEWER_COUNT    default 1500
#   TRANSFER_COUNT  number of uploads, and of scan downloads (default 200). Each upload stores about 15 MB on each node.
#   SLOW_CPUS       taskset list for the slow clients (default: GENERATOR_CPUS)
set -euo pipefail
: "${VIEWER_COUNT:=1500}" "${TRANSFER_COUNT:=200}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"

readonly PHASES=("healthy:true" "connecting:start_slow_clients" "slow_clients:true")
readonly tiles=(--sizes 2MB --keys 100) scans=(--sizes 32MB --keys 2)

# Usage: start_group NAME [flags of plenum bench]
start_group() {
  taskset -c "${SLOW_CPUS:-$GENERATOR_CPUS}" "$GENERATOR" bench --endpoints "$AWS_ENDPOINT_URL" --skip-prefill --warmup 0s \
    --duration "$((2 * PHASE_SECONDS))s" --timeout 2m --output "$output_directory/$1.json" "${@:2}" >"$output_directory/$1.txt" 2>&1 &
  group_pids+=($!)
}

start_slow_clients() {
  is_generator || return 0
  start_group viewers "${tiles[@]}" --mix get --link-rate 1.5MB --connections "$VIEWER_COUNT"
  start_group scans "${scans[@]}" --mix get --link-rate 1.5MB --connections "$TRANSFER_COUNT"
  start_group uploads --sizes 4MB-8MB --mix put --link-rate 0.5MB --connections "$TRANSFER_COUNT"
}

prepare_nodes "$@"
shift
create_cluster "$CLUSTER_SIZE"
start_nodes "$CLUSTER_SIZE"
group_pids=() exit_status=0
{
  "${generator[@]}" "${tiles[@]}" --connections 7 --prefill-only
  "${generator[@]}" "${scans[@]}" --prefill-only
  run_timeline slow_clients "Lab load beside slow clients" "" "$@" || exit_status=1
} >"$output_directory/generator.log" 2>&1
summarize_phases slow_clients --exclude "$(seq -s , $((CLUSTER_SIZE - 1)))"
for pid in "${group_pids[@]}"; do wait "$pid" || exit_status=1; done
for name in viewers scans uploads; do
  jq --raw-output --arg name "$name" '.summary[-1] | "group=\($name) requests=\(.count) p50_ms=\(.p50_ms | round) errors=\(.errors // 0)"' \
    "$output_directory/$name.json"
done
echo "peak_memory_mib=$(get_peak_memory_mib 0)"
exit "$exit_status"
