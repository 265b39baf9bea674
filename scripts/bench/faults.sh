#!/usr/bin/env bash
# Usage: faults.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load against a bare handler, and then against a temporary cluster while nodes are killed, restarted, paused,
# cut off and lossy. Prints one line for each phase, with the GETs of the four nodes that never fail and these ratios:
#
#   healthy  p99_to_bare, and worst_second_to_p99
#   others   worst_second_to_healthy
#
# Writes bare.json, faults.json, events.txt, faults.svg and phases.txt. Cutting off and losing packets need root and nft,
# and are left out otherwise. With HOSTS those phases do nothing, so the network must, and there is no bare handler.
# cluster.sh and timeline.sh list more environment variables.
#
#   LOSS_PERCENT  of the lossy node's peer packets, in each direction (default 5)
set -euo pipefail
: "${WARMUP_SECONDS:=12}" # A new node touches new memory until its first collection.
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"

# The packet filter knows the sockets of FILTERED_NODE by its group.
readonly FILTERED_NODE=2 FILTERED_GROUP_ID=61002 FILTER_TABLE=plenum_bench_$$
readonly NETWORK_PHASES=(
  "node 2 cut off:drop_packets 100"
  "node 2 reconnected:drop_packets 0"
  "node 2 lossy:drop_packets ${LOSS_PERCENT:-5}"
  "node 2 lossless:drop_packets 0"
)
PHASES=(
  "healthy:true"
  "node 0 killed:kill_nodes 0"
  "node 0 restarted:restart_nodes 0"
  "node 1 paused:signal_nodes STOP 1"
  "node 1 resumed:signal_nodes CONT 1"
)

kill_nodes() {
  local node_index
  for node_index; do kill_node "$node_index"; done
}

restart_nodes() {
  local node_index
  for node_index; do start_node "$node_index"; done
}

# Usage: drop_packets PERCENT. Drops on arrival, because TCP would learn of a packet that is dropped on its way out.
drop_packets() {
  ! has_hosts || return 0
  local own_port=$((BASE_PORT + 100 + FILTERED_NODE)) peer_ports=$((BASE_PORT + 100))-$((BASE_PORT + 99 + CLUSTER_SIZE))
  local drop="numgen random mod 100 <= $(($1 - 1)) drop"
  nft "add table ip $FILTER_TABLE; delete table ip $FILTER_TABLE"
  (($1 == 0)) || nft --file - <<RULES
table ip $FILTER_TABLE {
  set dialed { type inet_service . inet_service; flags dynamic; }
  chain output {
    type filter hook output priority 0
    meta skgid $FILTERED_GROUP_ID tcp dport $peer_ports add @dialed { tcp sport . tcp dport }
  }
  chain input {
    type filter hook input priority 0
    tcp sport $own_port $drop
    tcp dport $own_port $drop
    tcp sport . tcp dport @dialed $drop
    tcp dport . tcp sport @dialed $drop
  }
}
RULES
}

# Usage: measure_bare_handler [flags of plenum bench]. Sets bare_p99.
measure_bare_handler() {
  local pid
  taskset -c "$SERVER_CPUS" "$GENERATOR" bench floor --listen "127.0.0.1:$BASE_PORT" --memory 32GiB >/dev/null &
  pid=$!
  wait_until curl --silent --output /dev/null "http://127.0.0.1:$BASE_PORT"
  "${generator[@]}" --lab --endpoints "http://127.0.0.1:$BASE_PORT" --warmup "${WARMUP_SECONDS}s" --duration "${PHASE_SECONDS}s" \
    --output "$output_directory/bare.json" "$@" &>"$output_directory/bare.txt"
  kill "$pid"
  wait "$pid" || true
  bare_p99=$(get_figure "$output_directory/bare.json" get p99_ms)
  echo "phase=bare handler $(summarize_report "$output_directory/bare.json" get)"
}

# Adds the ratios to the lines of summarize_phases.
add_ratios() {
  awk -v bare="${bare_p99:-0}" '{ for (field = 1; field <= NF; field++) if (split($field, pair, "=") == 2) figures[pair[1]] = pair[2] }
    { p99 = figures["p99_ms"]; worst = figures["worst_second_p99_ms"] }
    NR == 1 { healthy = worst; printf "%s%s worst_second_to_p99=%.2f\n", $0, bare ? sprintf(" p99_to_bare=%.2f", p99 / bare) : "", worst / p99 }
    NR > 1 { printf "%s worst_second_to_healthy=%.2f\n", $0, worst / healthy }'
}

prepare_nodes "$@"
shift
divide_cpus
create_cluster "$CLUSTER_SIZE"
has_hosts || measure_bare_handler "$@"
if has_hosts; then
  PHASES+=("${NETWORK_PHASES[@]}")
elif nft list tables &>/dev/null; then
  PHASES+=("${NETWORK_PHASES[@]}")
  node_wrappers[FILTERED_NODE]+=" setpriv --regid $FILTERED_GROUP_ID --keep-groups"
  trap 'drop_packets 0; clean_up' EXIT
else
  echo "no node is cut off or lossy: that needs root and nft" >&2
fi
PHASES+=("three nodes killed:kill_nodes 0 1 2" "three restarted:restart_nodes 0 1 2")
start_nodes "$CLUSTER_SIZE"
run_timeline faults "Lab load on the four nodes that do not fail" 0,1,2 "$@" >/dev/null
summarize_phases faults --exclude 0,1,2 | add_ratios
