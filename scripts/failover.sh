#!/usr/bin/env bash
# Usage: failover.sh [OUTPUT_DIRECTORY]
# Measures what clients see behind deploy/haproxy.cfg while seven local nodes are healthy, restarted in turn, killed and
# paused. Fails if a read fails or takes over a second, or if any answer is wrong. Needs haproxy, curl and jq.
# The scenario "upgrade" replaces OLD_PLENUM by PLENUM one node at a time, and fails if any request fails.
# bench/cluster.sh lists more variables.
#
#   SCALE        share of the lab load (default 0.1)
#   OLD_PLENUM   older binary that creates and first runs the cluster
#   SCENARIOS    default "healthy restart kill pause", or "upgrade" with OLD_PLENUM
#   NODE_TLS     1 makes the proxy reach the nodes over TLS
#   PROXY_CPUS   taskset list for the proxies (default: GENERATOR_CPUS)
#   PROXY_COUNT  number of proxies, which divide the clients and those CPUs (default 1)
set -euo pipefail
: "${BASE_PORT:=19000}" "${PROXY_COUNT:=1}" "${SCENARIOS:=${OLD_PLENUM:+upgrade}}"
CLUSTER_SIZE=7
source "$(dirname "$0")/bench/cluster.sh"
source "$(dirname "$0")/bench/nodes.sh"

# Also directs the generator to them.
start_proxies() {
  local index address cpus=${PROXY_CPUS:-$GENERATOR_CPUS}
  [[ ${NODE_TLS:-0} == 0 ]] || export PLENUM_NODE_CA=$AWS_CA_BUNDLE
  for ((index = 0; index < CLUSTER_SIZE; index++)); do export "PLENUM_NODE_$index=127.0.0.1:$((BASE_PORT + index))"; done
  printf 'global\n  nbthread %d\n' $((($(taskset -c "$cpus" nproc) - 1) / PROXY_COUNT + 1)) >"$work_directory/threads.cfg"
  # 0.2.0 lacks /-/current, so its proxies keep their probe until the last node is upgraded.
  sed "${OLD_PLENUM:+s#/-/current#/-/ready#}" "$(dirname "$0")/../deploy/haproxy.cfg" >"$work_directory/haproxy.cfg"
  for ((index = 0; index < PROXY_COUNT; index++)); do
    address=127.0.0.1:$((BASE_PORT + 50 + index))
    PLENUM_BIND=$address PLENUM_USER=$(id -un) PLENUM_GROUP=$(id -gn) taskset -c "$cpus" haproxy -db \
      -f "$work_directory/threads.cfg" -f "$work_directory/haproxy.cfg" 2>"$output_directory/haproxy-$index.log" &
    generator+=(--endpoints "http://$address" --server-pids $!)
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$address/-/ready"
  done
}

restart_node() {
  start_node "$1"
  wait_until is_ready "$1"
}

inject_healthy() { sleep 8; }

# Usage: inject_restart [SECONDS_BETWEEN_NODES]
inject_restart() {
  local node_index
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    kill -TERM "${node_pids[node_index]}"
    wait "${node_pids[node_index]}"
    restart_node "$node_index"
    sleep "${1:-0}"
  done
}

inject_upgrade() {
  local pid
  for pid in "${node_pids[@]}"; do
    [[ /proc/$pid/exe -ef ${OLD_PLENUM:-} ]] || exit_with_error "the scenario upgrade needs OLD_PLENUM on every node"
  done
  inject_restart 5 # Each mix of versions serves clients through all nodes.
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
generator+=(--lab --scale "${SCALE:-0.1}")
PLENUM=${OLD_PLENUM:-$PLENUM} create_cluster "$CLUSTER_SIZE"
[[ ${NODE_TLS:-0} == 0 ]] || enable_tls "$CLUSTER_SIZE"
PLENUM=${OLD_PLENUM:-$PLENUM} start_nodes "$CLUSTER_SIZE"
start_proxies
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
  if [[ $scenario == upgrade ]] && ! jq --exit-status '.summary | all(.errors == null)' "$report" >/dev/null; then
    echo "FAILED: a request failed during the upgrade"
    exit_status=1
  fi
done
exit "$exit_status"
