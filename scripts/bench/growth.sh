#!/usr/bin/env bash
# Usage: growth.sh OUTPUT_DIRECTORY OBJECT_COUNT...
# Fills one node with each count of 8-byte objects. Prints the GET p99 of uniform keys beside writes, the highest PUT rate, the peak
# memory, the time to start after a kill, and the time to rebuild the index. cluster.sh lists more environment variables.
#
#   TMPDIR   needs 170 bytes for each object
#   RATE     requests per second of the latency measurement (default 10000)
set -euo pipefail
: "${RATE:=10000}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

READY_TIMEOUT_SECONDS=3600 POLL_SECONDS=0.02

# Prints the seconds until the node serves.
time_start() {
  local start_time=$EPOCHREALTIME
  start_nodes 1
  printf ' %s=%s' "$1" "$(calculate %.2f "$EPOCHREALTIME - $start_time")"
}

# Usage: run_load NAME FLAG...
run_load() {
  "${generator[@]}" --bucket tiles --prefix live/ --sizes 8 --keys $((object_count / 1440 * 8 * 140)) --skew 0 --skip-prefill \
    --output "$output_directory/$1.json" "${@:2}" >>"$output_directory/generator.log"
}

prepare_nodes "$@"
scale=$(build_program test/scale)
for object_count in "${@:2}"; do
  create_cluster 1
  start_nodes 1
  for bucket in tiles expiry control; do
    curl --silent --fail --aws-sigv4 aws:amz:us-east-1:s3 --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
      --header x-amz-content-sha256:UNSIGNED-PAYLOAD --request PUT "$AWS_ENDPOINT_URL/$bucket"
  done
  kill_node 0
  "$scale" seed-node --config "$cluster_directory/node-0/plenum.toml" --objects "$object_count" --recent-start $((EPOCHSECONDS - 3600)) \
    >/dev/null 2>>"$output_directory/seed.log"
  start_nodes 1
  run_load warm-up --mix get --rate "$RATE" --duration 10s
  for run in 1 2 3; do
    run_load latency --mix get=10,put=1 --rate "$RATE" --duration 20s
    run_load puts --mix put --warmup 1s --duration 5s
    printf 'objects=%s run=%s get_p50_ms=%s get_p99_ms=%s puts_per_second=%.0f peak_mib=%s\n' "$object_count" "$run" \
      "$(get_figure "$output_directory/latency.json" get p50_ms)" "$(get_figure "$output_directory/latency.json" get p99_ms)" \
      "$(get_figure "$output_directory/puts.json" put rate)" "$(get_peak_memory_mib 0)"
  done
  printf 'objects=%s' "$object_count"
  for run in 1 2 3; do
    run_load puts --mix put --warmup 0s --duration 3s
    kill_node 0
    time_start start_seconds
  done
  kill_node 0
  rm -r "$cluster_directory/node-0/data/index"
  time_start rebuild_seconds
  echo " peak_mib=$(get_peak_memory_mib 0)"
done
