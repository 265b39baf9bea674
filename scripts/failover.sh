#!/usr/bin/env bash
# Usage: failover.sh [OUTPUT_DIRECTORY]
# Measures what clients see behind deploy/haproxy.cfg while seven local nodes are healthy, restarted in turn, killed and
# paused. Fails if a read fails or takes over a second, or if any answer is wrong. Needs haproxy, curl and jq.
# bench/cluster.sh lists more variables.
#
#   SCALE       share of the lab load (default 0.1)
#   SCENARIOS   default "healthy restart kill pause"
#   NODE_TLS    1 makes the proxy reach the nodes over TLS
#   PROXY_CPUS  taskset list for the proxy (default: GENERATOR_CPUS)
set -euo pipefail
: "${BASE_PORT:=19000}"
CLUSTER_SIZE=7
source "$(dirname "$0")/bench/cluster.sh"
source "$(dirname "$0")/bench/nodes.sh"

readonly PROXY_ADDRESS=127.0.0.1:$((BASE_PORT + 50))

start_proxy() {
  local node_index
  [[ ${NODE_TLS:-0} == 0 ]] || export PLENUM_NODE_CA=$AWS_CA_BUNDLE
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    export "PLENUM_NODE_$node_index=127.0.0.1:$((BASE_PORT + node_index))"
  done
  PLENUM_BIND=$PROXY_ADDRESS PLENUM_USER=$(id -un) PLENUM_GROUP=$(id -gn) taskset -c "${PROXY_CPUS:-$GENERATOR_CPUS}" \
    haproxy -db -f "$(dirname "$0")/../deploy/haproxy.cfg" 2>"$output_directory/haproxy.log" &
  generator+=(--server-pids $!)
  wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$PROXY_ADDRESS/-/ready"
}

restart_node() {
  start_node "$1"
  wait_until is_ready "$1"
}

inject_healthy() { sleep 8; }

inject_restart() {
  local node_index
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    kill -TERM "${node_pids[node_index]}"
    wait "${node_pids[node_index]}"
    restart_node "$node_index"
  done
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

prepare_nodes "${1:-.}"
output_directory=${1:-$work_directory}
generator+=(--endpoints "http://$PROXY_ADDRESS" --lab --scale "${SCALE:-0.1}")
create_cluster "$CLUSTER_SIZE"
[[ ${NODE_TLS:-0} == 0 ]] || enable_tls "$CLUSTER_SIZE"
start_nodes "$CLUSTER_SIZE"
start_proxy
"${generator[@]}" --prefill-only 2>"$output_directory/generator.log"

exit_status=0
for scenario in ${SCENARIOS:-healthy restart kill pause}; do
  report=$output_directory/$scenario.json
  "${generator[@]}" --skip-prefill --warmup 2s --duration 1h --output "$report" >"$output_directory/$scenario.txt" &
  load_pid=$!
  sleep 4
  "inject_$scenario"
  sleep 3
  kill "$load_pid"
  wait "$load_pid" || exit_status=1
  echo "scenario=$scenario $(summarize_report "$report" get)" \
    "proxy_cpu_us_per_request=$(jq '1e6 * .server_cpu_seconds / .summary[-1].count | round' "$report")"
  if ! jq --exit-status '[.summary[] | select(.operation | test("^(get|head|range|not-found)"))]
      | length > 0 and all(.errors == null and .max_ms <= 1000)' "$report" >/dev/null; then
    echo "FAILED: a read failed or took over 1 s"
    exit_status=1
  fi
done
exit "$exit_status"
