#!/usr/bin/env bash
# Usage: browser.sh OUTPUT_DIRECTORY
# Measures the time in which Chromium loads a screen of 40 real tiles through a share and a distant front end with TLS: at the
# first visit, at the second, and while nodes fail. Needs root, chromium, haproxy, openssl, curl and jq.
#
#   ROUND_TRIP_MS   between Chromium and the front end (default 20)
#   SCENARIOS       default "haproxy gateway kill pause". Also "gateway_host_loss", which needs keepalived and nft, and adds no round trip.
set -euo pipefail
[[ -n ${HAS_OWN_NETWORK:-} ]] || HAS_OWN_NETWORK=1 exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$0" "$@"
CLUSTER_SIZE=7
script_directory=$(dirname "$0")
source "$script_directory/cluster.sh"
source "$script_directory/nodes.sh"
source "$script_directory/front_ends.sh"
readonly GATEWAY_PORT=$((BASE_PORT + 90)) HAPROXY_PORT=$((BASE_PORT + 91)) FAULT_SECONDS=6 VIRTUAL_ADDRESS=10.9.0.100

# Usage: run_browser LABEL ADDRESS [FLAG of browser.py]...
run_browser() {
  taskset -c "$GENERATOR_CPUS" "$script_directory/browser.py" --label "scenario=$1" --base "https://$2$share_path" \
    --listing "$work_directory/listing.xml" --key-hash "$key_hash" --device delay0 --start-file "$work_directory/$1.started" "${@:3}"
}

# Usage: run_fault LABEL ADDRESS COMMAND [FLAG of browser.py]...
run_fault() {
  run_browser "$1" "$2" --seconds "$FAULT_SECONDS" "${@:4}" &
  local browser_pid=$!
  wait_until test -e "$work_directory/$1.started"
  sleep 1
  $3
  wait "$browser_pid"
}

measure_haproxy() { run_browser haproxy "$DISTANT_ADDRESS:$HAPROXY_PORT"; }

measure_gateway() { run_browser gateway "$DISTANT_ADDRESS:$GATEWAY_PORT"; }

kill_three_nodes() { for node_index in 1 2 3; do kill_node "$node_index" && sleep 1; done; }

measure_kill() {
  run_fault kill "$DISTANT_ADDRESS:$GATEWAY_PORT" kill_three_nodes
  for node_index in 1 2 3; do start_node "$node_index" && wait_until is_ready "$node_index"; done
}

pause_three_nodes() { for node_index in 4 5 6; do signal_nodes STOP "$node_index" && sleep 1; done; }

measure_pause() {
  run_fault pause "$DISTANT_ADDRESS:$GATEWAY_PORT" pause_three_nodes
  signal_nodes CONT 4 5 6
}

# Usage: start_gateway_host INDEX. Starts a gateway and keepalived in a network namespace on the bridge. Host 1 gets the address first.
start_gateway_host() {
  unshare --net sleep 1h &
  local enter=(nsenter --net="/proc/$!/ns/net") pid=$!
  wait_until test ! "/proc/$pid/ns/net" -ef /proc/self/ns/net
  ip link add "host$1" master bridge0 up type veth peer name eth0 netns "$pid"
  "${enter[@]}" sh -ec "ip address add 10.9.0.1$1/24 dev eth0; ip link set eth0 up; ip link set lo up"
  "${enter[@]}" "$PLENUM" gateway --listen ":$GATEWAY_PORT" --nodes "${PLENUM_ENDPOINTS//127.0.0.1/10.9.0.1}" "${tls_flags[@]}" --drain-timeout 1s \
    --admin-listen :9290 --peer-gateways 10.9.0.11:9290,10.9.0.12:9290 2>"$output_directory/gateway-$1.log" &
  sed "s|10.0.0.100|$VIRTUAL_ADDRESS|" "$script_directory/../../deploy/keepalived.conf" >"$work_directory/keepalived-$1.conf"
  "${enter[@]}" keepalived --dont-fork --log-console --no-syslog --vrrp --use-file "$work_directory/keepalived-$1.conf" \
    --pid "$work_directory/keepalived-$1.pid" --vrrp_pid "$work_directory/vrrp-$1.pid" 2>"$output_directory/keepalived-$1.log" &
}

measure_gateway_host_loss() {
  ip link add bridge0 up type bridge
  ip address add 10.9.0.1/24 dev bridge0
  echo 1 >/proc/sys/net/ipv4/conf/bridge0/route_localnet
  nft "add table ip nodes; add chain ip nodes prerouting { type nat hook prerouting priority dstnat; };
    add rule ip nodes prerouting ip daddr 10.9.0.1 tcp dport $BASE_PORT-$((BASE_PORT + CLUSTER_SIZE - 1)) dnat to 127.0.0.1"
  start_gateway_host 1
  wait_until is_front_end_ready "$VIRTUAL_ADDRESS:$GATEWAY_PORT"
  start_gateway_host 2
  wait_until grep --quiet 'Entering BACKUP' "$output_directory/keepalived-2.log"
  run_fault gateway_host_loss "$VIRTUAL_ADDRESS:$GATEWAY_PORT" "ip link set host1 nomaster" --device bridge0
}

is_front_end_ready() { curl --silent --fail --insecure --noproxy '*' --max-time 1 --output /dev/null "https://$1/-/ready"; }

prepare_nodes "$@"
create_cluster "$CLUSTER_SIZE"
divide_cpus
start_nodes "$CLUSTER_SIZE"
start_delay "${ROUND_TRIP_MS:-20}"
"${generator[@]}" --prefill-only --sizes lab --keys 640 --connections 14 2>"$output_directory/generator.log"
curl --silent --fail --noproxy '*' --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
  --header x-amz-content-sha256:UNSIGNED-PAYLOAD --output "$work_directory/listing.xml" "${PLENUM_ENDPOINTS%%,*}/plenum-bench?list-type=2"
share_path=$("$PLENUM" share plenum-bench/ --expires 1h --config "$cluster_directory/node-0/plenum.toml" 2>/dev/null)

certificate=$work_directory/front-end.pem
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=plenum -keyout "$certificate.key" -out "$certificate" 2>/dev/null
key_hash=$(openssl pkey -in "$certificate.key" -pubout -outform der | openssl dgst -sha256 -binary | base64)
tls_flags=(--tls-certificate "$certificate" --tls-key "$certificate.key")
address=127.0.0.1:$GATEWAY_PORT start_gateway "$PLENUM" "${tls_flags[@]}" 2>"$output_directory/gateway.log" &
address=127.0.0.1:$HAPROXY_PORT PLENUM_HTTP2_BIND=127.0.0.1:$((HAPROXY_PORT + 1)) PLENUM_CERTIFICATE=$certificate \
  start_haproxy 2>"$output_directory/haproxy.log" &
for port in "$GATEWAY_PORT" "$HAPROXY_PORT"; do wait_until is_front_end_ready "127.0.0.1:$port"; done
for scenario in ${SCENARIOS:-haproxy gateway kill pause}; do "measure_$scenario"; done
