#!/usr/bin/env bash
# Usage: faults.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load against a temporary local cluster while nodes are killed, restarted and paused. Writes
# faults.json, events.txt, faults.svg and phases.txt; the last two cover the four nodes that never fail.
# cluster.sh and timeline.sh list the environment variables.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/timeline.sh"

readonly PHASES=(
  "healthy:true"
  "node 0 killed:signal_nodes KILL 0"
  "node 0 restarted:restart_nodes 0"
  "node 1 paused:signal_nodes STOP 1"
  "node 1 resumed:signal_nodes CONT 1"
  "three nodes killed:signal_nodes KILL 0 1 2"
  "three restarted:restart_nodes 0 1 2"
)

signal_nodes() {
  local signal=$1 node_index
  shift
  for node_index; do
    kill "-$signal" "$(<"$cluster_directory/node-$node_index/pid")"
  done
}

restart_nodes() {
  local node_index
  for node_index; do
    taskset -c "$SERVER_CPUS" "$PLENUM" serve --config "$cluster_directory/node-$node_index/plenum.toml" \
      >>"$cluster_directory/node-$node_index/log" 2>&1 &
  done
}

create_output_directory "$@"
shift
start_cluster
run_timeline faults "Lab load on the four nodes that do not fail" 0,1,2 "$@"
