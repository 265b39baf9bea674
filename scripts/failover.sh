#!/usr/bin/env bash
# Usage: failover.sh [OUTPUT_DIRECTORY]
# Measures what clients see through gateways while seven local nodes are healthy, restarted in turn, killed and paused,
# and while the gateways restart. Fails if a request fails or takes over a second. Needs curl and jq.
# The scenario "upgrade" replaces OLD_PLENUM by PLENUM one node at a time. bench/cluster.sh lists more variables.
#
#   SCALE          share of the lab load (default 0.1)
#   BENCH_FLAGS    further flags of plenum bench, such as "--sizes lab --keys 1000"
#   OLD_PLENUM     older binary that creates and first runs the cluster
#   SCENARIOS      default "healthy restart kill pause gateway_restart", or "upgrade" with OLD_PLENUM. Also "three_faults".
#   NODE_TLS       1 makes the gateways reach the nodes over TLS
#   GATEWAY_CPUS   taskset list for the gateways (default: GENERATOR_CPUS)
#   GATEWAY_COUNT  number of gateways, which divide the clients (default 1)
set -euo pipefail
: "${BASE_PORT:=19000}" "${GATEWAY_COUNT:=1}" "${SCENARIOS:=${OLD_PLENUM:+upgrade}}"
CLUSTER_SIZE=7
source "$(dirname "$0")/bench/cluster.sh"
source "$(dirname "$0")/bench/nodes.sh"

# Also directs the generator to them.
start_gateways() {
  local index address
  for ((index = 0; index < GATEWAY_COUNT; index++)); do
    address=127.0.0.1:$((BASE_PORT + 50 + index))
    taskset -c "${GATEWAY_CPUS:-$GENERATOR_CPUS}" "$PLENUM" gateway --listen "$address" --nodes "$PLENUM_ENDPOINTS" \
      --admin-listen "127.0.0.1:$((BASE_PORT + 250 + index))" --pid-file "$work_directory/gateway-$index.pid" \
      ${AWS_CA_BUNDLE:+--node-ca "$AWS_CA_BUNDLE"} 2>"$output_directory/gateway-$index.log" &
    generator+=(--endpoints "http://$address")
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$address/-/ready"
  done
}

# Usage: signal_gateways SIGNAL. After a restart they are no jobs of this shell.
signal_gateways() { cat "$work_directory"/gateway-*.pid | xargs --no-run-if-empty kill "-$1"; }

count_failovers() {
  local index count=0
  for ((index = 0; index < GATEWAY_COUNT; index++)); do ((count += $(get_metric $((50 + index)) gateway_failovers_total), 1)); done
  echo "$count"
}

restart_node() {
  start_node "$1"
  wait_until is_ready "$1"
}

stop_and_restart_node() {
  kill -TERM "${node_pids[$1]}"
  wait "${node_pids[$1]}"
  restart_node "$1"
}

inject_healthy() { sleep 8; }

# Usage: inject_restart [SECONDS_BETWEEN_NODES [FIRST_NODE_INDEX]]
inject_restart() {
  local node_index
  for ((node_index = ${2:-0}; node_index < CLUSTER_SIZE; node_index++)); do
    stop_and_restart_node "$node_index"
    sleep "${1:-0}"
  done
}

inject_upgrade() {
  local pid
  for pid in "${node_pids[@]:1}"; do
    [[ /proc/$pid/exe -ef ${OLD_PLENUM:-} ]] || exit_with_error "the scenario upgrade needs OLD_PLENUM on every node"
  done
  inject_restart 5 1 # Each mix of versions serves clients through all nodes.
}

inject_kill() {
  kill_node 3
  sleep 5
  restart_node 3
}

inject_pause() {
  kill -STOP "${node_pids[5]}"
  sleep 5
  kill -CONT "${node_pids[5]}"
}

inject_three_faults() {
  kill_node 1
  sleep 2
  kill -STOP "${node_pids[2]}"
  sleep 2
  kill_node 4
  sleep 2
  kill -CONT "${node_pids[2]}"
  restart_node 1
  restart_node 4
}

inject_gateway_restart() {
  signal_gateways HUP
  sleep 5
}

prepare_nodes "${1:-.}"
output_directory=${1:-$work_directory}
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
generator+=(--lab --scale "${SCALE:-0.1}" "${bench_flags[@]}")
PLENUM=${OLD_PLENUM:-$PLENUM} create_cluster "$CLUSTER_SIZE"
[[ ${NODE_TLS:-0} == 0 ]] || enable_tls "$CLUSTER_SIZE"
PLENUM=${OLD_PLENUM:-$PLENUM} start_nodes "$CLUSTER_SIZE"
# Nodes of a release before the gateway take no writes from it, so one node must be upgraded first.
[[ -z ${OLD_PLENUM:-} ]] || stop_and_restart_node 0
trap 'signal_gateways TERM || true; clean_up' EXIT
start_gateways
"${generator[@]}" --prefill-only 2>"$output_directory/generator.log"

exit_status=0
for scenario in ${SCENARIOS:-healthy restart kill pause gateway_restart}; do
  report=$output_directory/$scenario.json
  "${generator[@]}" --skip-prefill --warmup 2s --duration 1h --output "$report" >"$output_directory/$scenario.txt" &
  load_pid=$! earlier_failover_count=$(count_failovers)
  sleep 4
  "inject_$scenario"
  sleep 3
  kill "$load_pid"
  wait "$load_pid" || exit_status=1
  failover_count=$(count_failovers)
  # The counter starts again with the process.
  [[ $scenario == gateway_restart ]] || ((failover_count -= earlier_failover_count, 1))
  echo "scenario=$scenario $(summarize_report "$report" get) slowest_request_ms=$(get_figure "$report" total max_ms) failovers=$failover_count"
  if ! jq --exit-status '.summary | length > 0 and all(.errors == null and .max_ms <= 1000)' "$report" >/dev/null; then
    echo "FAILED: a request failed or took over 1 s"
    exit_status=1
  fi
done
exit "$exit_status"
