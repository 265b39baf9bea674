#!/usr/bin/env bash
# Usage: gateway_start.sh OUTPUT_DIRECTORY [FLAG of plenum bench]...
# Starts a load of small GETs at once, on 4,500 new connections and new processes, and compares its first second with its third.
# Needs root, curl and jq. cluster.sh lists more variables.
#
#   FRONT_ENDS     default "direct gateway"; also the path of another plenum binary
#   ROUND_TRIP_MS  to the nodes (default 5)
#   RATE           GETs per second (default 15000)
set -euo pipefail
[[ -n ${HAS_OWN_NETWORK:-} ]] || HAS_OWN_NETWORK=1 exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$0" "$@"
CLUSTER_SIZE=7
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/front_ends.sh"
address=127.0.0.1:$((BASE_PORT + 90))

measure_start() {
  local report endpoints pid=
  report=$output_directory/$(basename "$1").json
  create_cluster "$CLUSTER_SIZE"
  divide_cpus
  start_nodes "$CLUSTER_SIZE"
  "${generator[@]}" --prefill-only --connections 70 2>"$output_directory/generator.log"
  endpoints=${PLENUM_ENDPOINTS//127.0.0.1/$DISTANT_ADDRESS}
  if [[ $1 != direct ]]; then
    PLENUM_ENDPOINTS=$endpoints start_gateway "${1/#gateway/$PLENUM}" --drain-delay 0s 2>>"$output_directory/gateway.log" &
    pid=$! endpoints=http://$address
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "$endpoints/-/ready"
  fi
  "${generator[@]}" --skip-prefill --endpoints "$endpoints" --connections 4500 --rate "${RATE:-15000}" --warmup 0s --duration 3s \
    --output "$report" >/dev/null 2>>"$output_directory/generator.log"
  echo "front_end=$(basename "$1") $(jq --raw-output '[.series[0, 2].rows[0] | map_values(numbers | round)] as [$first, $third]
    | "first_p50_ms=\($first.p50_ms) first_max_ms=\($first.max_ms) third_p50_ms=\($third.p50_ms) third_max_ms=\($third.max_ms)"
    + " errors=\(.summary[-1].errors // 0)"' "$report")"
  [[ -z $pid ]] || { kill "$pid" && wait "$pid"; }
}

prepare_nodes "$@"
start_delay "${ROUND_TRIP_MS:-5}"
generator+=(--sizes 8 --keys 1000 --mix get "${@:2}")
for front_end in ${FRONT_ENDS:-direct gateway}; do measure_start "$front_end"; done
