#!/usr/bin/env bash
# Usage: gateway.sh OUTPUT_DIRECTORY [FLAG of plenum bench]...
# Measures the rate of cached GETs of real tiles through each front end in turn, and that front end's CPU time per GB.
# The front ends share SERVER_CPUS with the nodes. Needs nginx, curl and jq. cluster.sh lists more variables.
#
#   FRONT_ENDS      default "direct gateway nginx"; also "haproxy", as earlier releases configured it, or the path of another plenum binary
#   THREAD_COUNT    threads or processes of a front end (default: one for each of SERVER_CPUS)
#   ROUND_COUNT     default 3
set -euo pipefail
CLUSTER_SIZE=7
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/front_ends.sh"
create_output_directory "$@"
address=127.0.0.1:$((BASE_PORT + 90))

# Usage: measure_front_end NAME ROUND
measure_front_end() {
  local pid flags=() report
  report=$output_directory/$(basename "$1")-$2.json
  if [[ $1 != direct ]]; then
    if [[ $1 == */* ]]; then start_gateway "$1"; else "start_$1"; fi 2>>"$output_directory/front-ends.log" &
    pid=$!
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$address/-/ready"
    flags=(--endpoints "http://$address" --server-pids "$( (echo "$pid"; pgrep --parent "$pid" || true) | paste -s -d ,)")
  fi
  "${generator[@]}" --skip-prefill "${flags[@]}" --output "$report" >/dev/null 2>>"$output_directory/generator.log"
  echo "front_end=$(basename "$1") $(summarize_report "$report" get) $(jq --raw-output '.summary[-1] as $total
    | ($total.megabytes_per_second / $total.rate * $total.count / 1000) as $gigabytes
    | "gigabytes_per_second=\($total.megabytes_per_second / 10 | round / 100)"
    + " cpu_seconds_per_gigabyte=\((.server_cpu_seconds // 0) / $gigabytes * 1000 | round / 1000)"
    + " cpu_us_per_request=\((.server_cpu_seconds // 0) / $total.count * 1e6 | round)"' "$report")"
  if [[ $1 != direct ]]; then
    kill "$pid"
    wait "$pid" || true
  fi
}

prepare_nodes "$output_directory"
create_cluster "$CLUSTER_SIZE"
divide_cpus
start_nodes "$CLUSTER_SIZE"
generator+=(--sizes lab --keys 1000 --skew 0 --mix get --connections 256 --warmup 1s --duration 5s "${@:2}")
"${generator[@]}" --prefill-only --connections 14 2>"$output_directory/generator.log"
for ((round = 1; round <= ${ROUND_COUNT:-3}; round++)); do
  for front_end in ${FRONT_ENDS:-direct gateway nginx}; do measure_front_end "$front_end" "$round"; done
done
