#!/usr/bin/env bash
# Usage: faults.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load against a temporary local cluster while nodes are killed, restarted and paused. Writes
# faults.json, events.txt, faults.svg and phases.txt; the last two cover the four nodes that never fail.
# PHASE_SECONDS (default 10) is the length of each phase. cluster.sh lists the other environment variables.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"

readonly PHASE_SECONDS=${PHASE_SECONDS:-10} WARMUP_SECONDS=3 CONNECT_SECONDS=5 FAILING_NODES=0,1,2
# LABEL:COMMAND, where the command runs at the start of the phase.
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

sleep_until() {
  while ((EPOCHSECONDS < $1)); do
    sleep 0.02
  done
}

create_output_directory "$@"
shift
start_cluster
"${generator[@]}" --lab --prefill-only "$@"

result_file=$output_directory/faults.json
rm -f "$result_file"
start_time=$((EPOCHSECONDS + CONNECT_SECONDS))
"${generator[@]}" --lab --skip-prefill --start-at "$start_time" --warmup "${WARMUP_SECONDS}s" \
  --duration "$((${#PHASES[@]} * PHASE_SECONDS))s" --output "$result_file" "$@" &
generator_pid=$!
for phase_index in "${!PHASES[@]}"; do
  sleep_until $((start_time + WARMUP_SECONDS + phase_index * PHASE_SECONDS))
  kill -0 "$generator_pid" 2>/dev/null || exit_with_error "the generator exited before phase $phase_index"
  echo "${EPOCHREALTIME/,/.} ${PHASES[phase_index]%%:*}"
  ${PHASES[phase_index]#*:}
done >"$output_directory/events.txt"
exit_status=0
wait "$generator_pid" || exit_status=$?

"$PLENUM" bench plot "$result_file" --exclude "$FAILING_NODES" --events "$output_directory/events.txt" \
  --operations get,put --title "Lab load on the four nodes that do not fail" >"$output_directory/faults.svg"
for phase_index in "${!PHASES[@]}"; do
  echo "== ${PHASES[phase_index]%%:*}"
  # Only the table: the lines after it describe the whole run.
  "$PLENUM" bench merge "$result_file" --exclude "$FAILING_NODES" --from $((phase_index * PHASE_SECONDS)) \
    --to $(((phase_index + 1) * PHASE_SECONDS)) | sed -n '/ operation /,/ total /p' || exit_status=$?
done >"$output_directory/phases.txt"
cat "$output_directory/phases.txt"
exit "$exit_status"
