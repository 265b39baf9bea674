#!/usr/bin/env bash
# Usage: unshare --net link.sh OUTPUT_DIRECTORY
# Two donors share one link, whose queue is in a router. The third node and the clients are behind it. That node misses
# tiles of 256 KiB, and catches up beside GETs of 16 KiB through both donors. Prints the GET figures without and during the
# catch-up, and its rate. Needs root, ip and tc. cluster.sh lists more variables.
#
#   LINK_MBIT     rate of the link (default 200)
#   LOAD_PERCENT  share of the link that the GETs take (default 20)
#   DATA_SECONDS  time in which the link could carry the missed tiles (default 8)
#   CONGESTION    TCP congestion control of the donors (default: that of the machine)
set -euo pipefail
: "${LINK_MBIT:=200}" "${LOAD_PERCENT:=20}" "${DATA_SECONDS:=8}"
CLUSTER_SIZE=3
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly DONOR_ADDRESS=10.9.1.2 CLIENT_ADDRESS=10.9.2.2 TILE_BYTES=262144 READ_KEY_COUNT=1000 CONTROL_SECONDS=10 WARM_UP_SECONDS=2
readonly LINK_BYTES=$((LINK_MBIT * 125000))

has_own_network() { [[ $(readlink "/proc/$1/ns/net") != "$(readlink /proc/self/ns/net)" ]]; }

# Sets namespace_pid to a process in a new network namespace.
create_namespace() {
  unshare --net sleep infinity &
  namespace_pid=$!
  wait_until has_own_network "$namespace_pid"
}

run_in_namespace() { nsenter --target "$1" --net "${@:2}"; }

# Usage: connect_to_router PID ADDRESS DEVICE. DEVICE is the router's end.
connect_to_router() {
  run_in_namespace "$1" ip link add uplink type veth peer name "$3" netns "$router_pid"
  run_in_namespace "$router_pid" ip -batch - <<<"address add ${2%.*}.1/24 dev $3"$'\n'"link set $3 up"
  run_in_namespace "$1" ip -batch - <<<"link set lo up"$'\n'"address add $2/24 dev uplink"$'\n'"link set uplink up"$'\n'"route add default via ${2%.*}.1"
}

# A donor's metrics would cross the link.
has_all_objects() { (($(get_metric 2 objects) >= READ_KEY_COUNT + tile_count)); }

[[ $(ip -oneline link | wc -l) == 1 ]] || exit_with_error "this needs a network namespace of its own; start it with unshare --net"
prepare_nodes "$@"
create_namespace
router_pid=$namespace_pid
create_namespace
donor_pid=$namespace_pid
connect_to_router "$donor_pid" "$DONOR_ADDRESS" donors
connect_to_router $$ "$CLIENT_ADDRESS" clients
run_in_namespace "$router_pid" sysctl --quiet net.ipv4.ip_forward=1
[[ -z ${CONGESTION:-} ]] || run_in_namespace "$donor_pid" ip route change default via "${DONOR_ADDRESS%.*}.1" congctl "$CONGESTION"

hosts=("$DONOR_ADDRESS" "$DONOR_ADDRESS" "$CLIENT_ADDRESS") listen_host=
create_cluster "$CLUSTER_SIZE"
divide_cpus
for node_index in 0 1; do node_wrappers[node_index]+=" nsenter --target $donor_pid --net"; done
start_nodes "$CLUSTER_SIZE"
generator+=(--endpoints "${PLENUM_ENDPOINTS%,*}")
readonly read_flags=(--sizes 16KiB --keys "$READ_KEY_COUNT") tile_count=$((DATA_SECONDS * LINK_BYTES / TILE_BYTES))
"${generator[@]}" "${read_flags[@]}" --prefill-only 2>"$output_directory/generator.log"
sleep 1 # The third node stores the last of those.
kill_node 2
"${generator[@]}" --sizes "$TILE_BYTES" --keys "$tile_count" --connections 16 --prefill-only 2>>"$output_directory/generator.log"
run_in_namespace "$router_pid" tc qdisc add dev clients root tbf rate "${LINK_MBIT}mbit" burst 32k latency 50ms

"${generator[@]}" "${read_flags[@]}" --skip-prefill --mix get --rate $((LINK_BYTES * LOAD_PERCENT / 100 / 16384)) --connections 64 \
  --warmup 0s --duration 1h --output "$output_directory/reads.json" >"$output_directory/reads.txt" &
load_pid=$!
sleep $((WARM_UP_SECONDS + CONTROL_SECONDS))
start_time=$EPOCHREALTIME
start_node 2
wait_until has_all_objects
seconds=$(calculate %.1f "$EPOCHREALTIME - $start_time")
kill "$load_pid"
wait "$load_pid" || exit_with_error "the load failed; see $output_directory/reads.txt"
print_total <("$GENERATOR" bench merge "$output_directory/reads.json" --from "$WARM_UP_SECONDS" --to $((WARM_UP_SECONDS + CONTROL_SECONDS - 1))) | sed '2s/ total/before/'
print_total <("$GENERATOR" bench merge "$output_directory/reads.json" --from $((WARM_UP_SECONDS + CONTROL_SECONDS))) | sed '1d; s/ total/during/'
echo "seconds=$seconds share_of_link=$(calculate %.2f "$DATA_SECONDS / $seconds")"
