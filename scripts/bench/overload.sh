#!/usr/bin/env bash
# Usage: overload.sh OUTPUT_DIRECTORY [flags of plenum bench]
# For each case, measures the highest rate in a closed loop, and then offers a multiple of that to a new cluster on 9,000
# connections, while a further viewer with free connections reads tiles. Prints one row. The load's timeouts are mostly
# requests that never got a connection. cluster.sh lists more variables.
#
#   served_share  bytes served per second, as a share of the closed loop's; put_share is that of the PUTs alone
#   refusal_*     time from sending a request of the load to its SlowDown
#   viewer_*      latency and refusals of the further viewer
#   writer_*      rate, latency and errors of the further writer
#   failures      wrong answers, errors other than SlowDown and timeouts, and the viewer's timeouts
#   pacer_p99_ms  how late the generator was. Above 100, it lacks CPU and the row is void.
#
#   CASES           SIZES:MIX of each case (default: get, put and both at 10:1, with 4KiB and with lab)
#   LOAD_FACTORS    offered rates, as multiples of the highest (default "2 10"); 0 is a closed loop of 3,000 clients
#   WRITE_SHARE     adds a writer with free connections, at this share of the highest rate of the lab's 10:1 mix, such as 0.091
#   FRONT_ENDS      "direct" (default), "gateway" or both; the gateway shares SERVER_CPUS, unless GATEWAY_CPUS is set
#   RUN_SECONDS     length of the measured overload (default 8)
#   WARMUP_SECONDS  overload before its measurement (default 5)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/front_ends.sh"
: "${CASES:=4KiB:get 4KiB:put 4KiB:get=10,put=1 lab:get lab:put lab:get=10,put=1}"

# Usage: measure_load NAME [flags of plenum bench]. The row shows any failure.
measure_load() {
  "${generator[@]}" "${endpoint_flags[@]}" --keys 1000 --skew 0 --duration "${RUN_SECONDS:-8}s" --timeout 5s --output "$output_directory/$1.json" \
    "${flags[@]}" "${@:2}" >"$output_directory/$1.txt" 2>>"$output_directory/generator.log" || true
}

start_filled_cluster() {
  if [[ -n ${gateway_pid:-} ]]; then { kill -KILL "$gateway_pid" && wait "$gateway_pid"; } 2>/dev/null || true; fi
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  endpoint_flags=() gateway_pid=
  if [[ $front_end == gateway ]]; then
    local address=127.0.0.1:$((BASE_PORT + 90))
    SERVER_CPUS=${GATEWAY_CPUS:-$SERVER_CPUS} start_gateway "$PLENUM" --admin-listen "127.0.0.1:$((BASE_PORT + 290))" 2>>"$output_directory/gateway.log" &
    gateway_pid=$! endpoint_flags=(--endpoints "http://$address")
    wait_until curl --silent --fail --noproxy '*' --max-time 1 --output /dev/null "http://$address/-/ready"
  fi
  measure_load prefill --mix get --prefill-only
}

# Usage: measure_maximum NAME. Which connection count is faster depends on the sizes and the machine.
measure_maximum() {
  local count
  for count in 32 128; do
    start_filled_cluster
    measure_load "$1-maximum-$count" --skip-prefill --warmup 2s --duration 4s --connections $((count * CLUSTER_SIZE))
  done
  jq --slurp 'max_by(.summary[-1].megabytes_per_second)' "$output_directory/$1"-maximum-*.json >"$output_directory/maximum.json"
  if [[ -n ${WRITE_SHARE:-} ]]; then
    measure_load "$1-mix" --skip-prefill --warmup 1s --duration 2s --connections $((32 * CLUSTER_SIZE)) --mix get=10,put=1
    write_rate=$(calculate %d "1 + $WRITE_SHARE * $(get_figure "$output_directory/$1-mix.json" total rate)")
  fi
}

# Usage: measure_overload NAME FACTOR
measure_overload() {
  local name=$1-$2 maximum_rate offered_rate schedule index pids
  maximum_rate=$(get_figure "$output_directory/maximum.json" total rate)
  offered_rate=$(calculate %d "$2 * $maximum_rate")
  start_filled_cluster
  schedule=(--skip-prefill --warmup "${WARMUP_SECONDS:-5}s" --start-at $((EPOCHSECONDS + 4)))
  measure_load "$name-viewer" "${schedule[@]}" --mix get --connections 168 --rate "$(calculate %d "50 + $maximum_rate / 1000")" &
  pids=($!)
  if [[ -n ${WRITE_SHARE:-} ]]; then
    measure_load "$name-writer" "${schedule[@]}" --mix put --connections $((2 * write_rate + 7)) --rate "$write_rate" &
    pids+=($!)
  fi
  # A node closes a connection that sends no first request within 10 s.
  measure_load "$name" "${schedule[@]}" --rate "$offered_rate" \
    --connections $((offered_rate == 0 ? 3000 : offered_rate < 1800 ? 5 * offered_rate : 9000))
  wait "${pids[@]}"
  echo "case=$1 factor=$2 $(print_figures "$name") $(print_writer_figures "$name")failovers=$(get_metric 90 gateway_failovers_total)" \
    "peak_memory_mib=$(for index in "${!node_pids[@]}"; do get_peak_memory_mib "$index"; done | sort -n | tail -n 1)"
}

print_writer_figures() {
  [[ -z ${WRITE_SHARE:-} ]] || jq --raw-output '.summary[-1]
    | "writer_rate=\(.rate | round) writer_p99_ms=\(.p99_ms | round) writer_errors=\(.errors // 0) "' "$output_directory/$1-writer.json"
}

print_figures() {
  jq --slurp --raw-output -L "$(dirname "$0")" 'include "quantile";
    def get_bandwidth($operation): [.summary[] | select(.operation == $operation).megabytes_per_second][0] // 0;
    def get_share($operation): map(get_bandwidth($operation)) | if .[0] > 0 then .[1] / .[0] * 100 | floor / 100 else "-" end;
    map(.summary[-1]) as [$maximum, $load, $viewer]
    | [.[].wrong_answer_count, (($load.errors | del(.timeout)), $viewer.errors | del(.["503 SlowDown"]) | .[]?)] as $failures
    | "maximum_rate=\($maximum.rate | round) served_share=\(get_share("total")) put_share=\(get_share("put"))"
      + " refusals=\($load.errors["503 SlowDown"] // 0) refusal_p50_ms=\(.[1].refusal_delay | get_quantile_ms(0.5))"
      + " refusal_p99_ms=\(.[1].refusal_delay | get_quantile_ms(0.99)) timeouts=\($load.errors.timeout // 0)"
      + " viewer_p50_ms=\($viewer.p50_ms | round) viewer_p99_ms=\($viewer.p99_ms | round) viewer_max_ms=\($viewer.max_ms | round)"
      + " viewer_refusal_max_ms=\(.[2].refusal_delay | get_quantile_ms(1)) viewer_refusals=\($viewer.errors["503 SlowDown"] // 0) failures=\($failures | add)"
      + " pacer_p99_ms=\(.[1].pacer_delay | get_quantile_ms(0.99))"' "$output_directory"/{maximum,"$1","$1-viewer"}.json
}

prepare_nodes "$@"
shift
for case in $CASES; do
  flags=(--sizes "${case%%:*}" --mix "${case#*:}" "$@")
  for front_end in ${FRONT_ENDS:-direct}; do
    measure_maximum "$front_end:$case"
    for factor in ${LOAD_FACTORS:-2 10}; do measure_overload "$front_end:$case" "$factor"; done
  done
done
