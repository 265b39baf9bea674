#!/usr/bin/env bash
# Usage: slow_disk.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load, with uniformly chosen keys, while the disk of node 0 is healthy, limited to 20 operations/s, limited
# to one, and healthy again. Its files are evicted from the page cache throughout. Prints the GETs through node 0 in each
# phase. The disk is a loop device in a block I/O cgroup, which needs root. cluster.sh and timeline.sh list more variables.
#
#   DISK_SIZE  size of that disk (default 8G)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"

readonly PHASES=("healthy:start_evictions" "slow:limit_operations 20" "hung:limit_operations 1" "recovering:limit_operations 0")

limit_operations() { ! is_local_node 0 || limit_disk "$mount_point" 0 "$1"; }

start_evictions() {
  is_local_node 0 || return 0
  while sleep 0.2; do evict_files "$mount_point"; done >/dev/null &
}

prepare_nodes "$@"
shift
create_cgroup blkio
create_cluster "$CLUSTER_SIZE"
readonly mount_point=$cluster_directory/node-0/disk-0
set_body_directories 0 0 mount_disk "${DISK_SIZE:-8G}"
start_nodes "$CLUSTER_SIZE"
! is_local_node 0 || join_cgroup "${node_pids[0]}"
run_timeline slow_disk "Lab load on a node with a slow disk" "$(seq -s , $((CLUSTER_SIZE - 1)))" --skew 0 --keys 100000 "$@" \
  >"$output_directory/generator.log" 2>&1 || true # A phase without a success is in the summary.
summarize_phases slow_disk --exclude "$(seq -s , $((CLUSTER_SIZE - 1)))"
jq --exit-status '.wrong_answer_count == 0' "$output_directory/slow_disk.json" >/dev/null || exit_with_error "an answer was wrong"
