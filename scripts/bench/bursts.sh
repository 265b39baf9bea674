#!/usr/bin/env bash
# Usage: bursts.sh OUTPUT_DIRECTORY [flags of plenum bench for the lab load, such as --scale 0.5]
# Measures how long a browser takes for a screen of 20 to 60 tiles over TLS, 2 ms from the cluster and beside the lab load:
# on six connections with HTTP/1.1, and on one with HTTP/2, in turn. cluster.sh lists more variables.
#
#   PROTOCOLS     default "http1 http2"
#   SIZES         tile sizes of the screens (default 1KiB-16KiB)
#   BURST_RATE    screens per second, of 70 viewers together (default 100)
#   RUN_SECONDS   length of each measurement (default 10)
#   REPEAT_COUNT  measurements of each protocol (default 3)
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly tiles=(--prefix screens/ --sizes "${SIZES:-1KiB-16KiB}" --keys 2000)

prepare_nodes "$@"
shift
create_cluster "$CLUSTER_SIZE"
enable_tls "$CLUSTER_SIZE"
start_nodes "$CLUSTER_SIZE"
continue_on_generator
{
  "${generator[@]}" "${tiles[@]}" --prefill-only
  "${generator[@]}" --lab --prefill-only "$@"
} 2>"$output_directory/generator.log"
"${generator[@]}" --lab --skip-prefill --duration 1h "$@" >"$output_directory/lab.txt" &
load_pid=$!
sleep 5 # Its connections are established.
for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
  for protocol in ${PROTOCOLS:-http1 http2}; do
    report=$output_directory/$protocol-$run.json
    "${generator[@]}" "${tiles[@]}" --skip-prefill --mix get --burst 20-60 --round-trip 2ms --rate "${BURST_RATE:-100}" --connections 70 \
      --http2="$([[ $protocol == http2 ]] && echo true || echo false)" --duration "${RUN_SECONDS:-10}s" --output "$report" >/dev/null
    echo "protocol=$protocol $(summarize_report "$report" burst)"
  done
done
kill "$load_pid"
wait "$load_pid" || exit_with_error "the lab load failed; see $output_directory/lab.txt"
