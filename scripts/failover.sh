#!/usr/bin/env bash
# Usage: failover.sh [OUTPUT_DIRECTORY]
# Measures what clients see through gateways while seven local nodes are healthy, restarted in turn, killed and paused,
# and while the gateways restart. Fails if a request fails or takes over a second. The one exception is a download that the
# generator has begun to overwrite, and that the gateway has aborted for that reason. Needs curl and jq.
# The scenario "upgrade" replaces OLD_PLENUM by PLENUM one node at a time. bench/cluster.sh lists more variables.
#
#   SCALE          share of the lab load (default 0.1)
#   BENCH_FLAGS    further flags of plenum bench, such as "--sizes lab --keys 1000"
#   OLD_PLENUM     older binary that creates and first runs the cluster
#   SCENARIOS      default "healthy restart kill pause gateway_restart", or "upgrade" with OLD_PLENUM.
#                  Also "three_faults", and as root with nft "host_loss" and "cut_off", which move the run into a network namespace.
#   SLOW_CLIENTS   1 adds slow downloads of 8 MB tiles and of a scan, none of which may fail
#   NODE_TLS       1 makes the gateways reach the nodes over TLS
#   GATEWAY_CPUS   taskset list for the gateways (default: GENERATOR_CPUS)
#   GATEWAY_COUNT  number of gateways, which divide the clients (default 1)
set -euo pipefail
: "${BASE_PORT:=19000}" "${GATEWAY_COUNT:=1}" "${SCENARIOS:=${OLD_PLENUM:+upgrade}}"
CLUSTER_SIZE=7
if [[ $SCENARIOS =~ host_loss|cut_off && -z ${HAS_OWN_NETWORK:-} ]]; then
  HAS_OWN_NETWORK=1 exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$0" "$@"
fi
# The packets of the node that loses its network are recognized by the group of its sockets.
LOST_NODE=6 LOST_GROUP_ID=64000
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
    generator+=(--endpoints "http://$address") slow_generator+=(--endpoints "http://$address")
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

count_replaced_downloads() {
  jq --raw-input --null-input '[inputs | fromjson? | select(.msg == "download aborted" and (.error | contains("the object has been replaced")))] | length' \
    "$output_directory"/gateway-*.log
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

# Usage: drop_packets SECONDS NFT_MATCH...
drop_packets() {
  local match
  nft "add table ip fault; add chain ip fault output { type filter hook output priority 0; };
    add chain ip fault input { type filter hook input priority 0; }; add rule ip fault input meta mark 1 drop"
  nft "$(for match in "${@:2}"; do echo "add rule ip fault output $match meta mark set 1;"; done)"
  sleep "$1"
  nft delete table ip fault
  wait_until is_ready "$LOST_NODE"
}

inject_host_loss() {
  drop_packets 5 "meta skgid $LOST_GROUP_ID" "tcp dport { $((BASE_PORT + LOST_NODE)), $((BASE_PORT + 100 + LOST_NODE)) }"
}

inject_cut_off() {
  local peer_port=$((BASE_PORT + 100 + LOST_NODE))
  drop_packets 5 "meta skgid $LOST_GROUP_ID tcp dport $((BASE_PORT + 100))-$peer_port" "tcp dport $peer_port" "tcp sport $peer_port"
}

# Usage: start_slow_clients FLAG...
start_slow_clients() {
  local size
  slow_pids=()
  for size in "8000000 --keys 21 --connections 21 --link-rate 2MB" "48MiB --keys 3 --connections 3 --link-rate 8MB"; do
    # shellcheck disable=SC2086
    "${slow_generator[@]}" --mix get --skew 0 --timeout 60s --sizes $size "$@" --output "$output_directory/slow-${#slow_pids[@]}.json" >/dev/null 2>&1 &
    slow_pids+=($!)
  done
}

inject_gateway_restart() {
  signal_gateways HUP
  sleep 5
}

prepare_nodes "${1:-.}"
output_directory=${1:-$work_directory}
slow_generator=("${generator[@]}") slow_pids=()
read -ra bench_flags <<<"${BENCH_FLAGS:-}"
generator+=(--lab --scale "${SCALE:-0.1}" "${bench_flags[@]}")
PLENUM=${OLD_PLENUM:-$PLENUM} create_cluster "$CLUSTER_SIZE"
[[ ${NODE_TLS:-0} == 0 ]] || enable_tls "$CLUSTER_SIZE"
divide_cpus
[[ -z ${HAS_OWN_NETWORK:-} ]] || node_wrappers[LOST_NODE]+=" setpriv --regid $LOST_GROUP_ID --clear-groups"
PLENUM=${OLD_PLENUM:-$PLENUM} start_nodes "$CLUSTER_SIZE"
# Nodes of a release before the gateway take no writes from it, so one node must be upgraded first.
[[ -z ${OLD_PLENUM:-} ]] || stop_and_restart_node 0
trap 'signal_gateways TERM || true; clean_up' EXIT
start_gateways
"${generator[@]}" --prefill-only 2>"$output_directory/generator.log"
if [[ ${SLOW_CLIENTS:-0} == 1 ]]; then
  start_slow_clients --prefill-only --link-rate 10GB
  wait "${slow_pids[@]}"
fi

exit_status=0
for scenario in ${SCENARIOS:-healthy restart kill pause gateway_restart}; do
  report=$output_directory/$scenario.json
  "${generator[@]}" --skip-prefill --warmup 2s --duration 1h --output "$report" >"$output_directory/$scenario.txt" &
  load_pid=$! earlier_failover_count=$(count_failovers) earlier_replaced_count=$(count_replaced_downloads)
  [[ ${SLOW_CLIENTS:-0} == 0 ]] || start_slow_clients --skip-prefill --warmup 0s --duration 1h
  sleep 4
  "inject_$scenario"
  sleep 3
  kill "$load_pid" "${slow_pids[@]}"
  wait "$load_pid" || exit_status=1
  if ((${#slow_pids[@]} > 0)); then
    wait "${slow_pids[@]}" || exit_status=1
    echo "slow_downloads=$(jq --slurp 'map(.summary[-1].count) | add' "$output_directory"/slow-?.json)"
    if ! jq --slurp --exit-status 'all(.summary[-1].errors == null)' "$output_directory"/slow-?.json >/dev/null; then
      echo "FAILED: a slow download failed"
      exit_status=1
    fi
  fi
  failover_count=$(count_failovers) replaced_count=$(($(count_replaced_downloads) - earlier_replaced_count))
  # The counter starts again with the process.
  [[ $scenario == gateway_restart ]] || ((failover_count -= earlier_failover_count, 1))
  echo "scenario=$scenario $(summarize_report "$report" get) slowest_request_ms=$(get_figure "$report" total max_ms) failovers=$failover_count" \
    "replaced_downloads=$replaced_count"
  if ! jq --exit-status --argjson replaced_count "$replaced_count" '.summary | length > 0 and all(.max_ms <= 1000)
    and (.[-1].errors // {}) == (if $replaced_count > 0 then {"replaced download": $replaced_count} else {} end)' "$report" >/dev/null; then
    echo "FAILED: a request failed or took over 1 s"
    exit_status=1
  fi
done
exit "$exit_status"
