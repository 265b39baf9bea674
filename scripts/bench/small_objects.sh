#!/usr/bin/env bash
# Usage: small_objects.sh OUTPUT_DIRECTORY [flags of plenum bench]
# Prints the rate, latency and server CPU time of 4 KiB requests in a closed loop, for each of MIXES (default: get put).
# A PUT is slower in a larger store, so compare two kinds of PUT in separate runs.
# The data set fills the first log segment, because a node allocates spare space until then, and on tmpfs that takes CPU time.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
create_output_directory "$@"
start_cluster
pid_files=("$cluster_directory"/node-*/pid)
flags=(--sizes 4KiB --keys 70000 --connections 512)
"${generator[@]}" "${flags[@]}" --prefill-only 2>"$output_directory/prefill.log"
for mix in ${MIXES:-get put}; do
  "${generator[@]}" "${flags[@]}" --skip-prefill --mix "$mix" --warmup 1s --duration 3s --json \
    --server-pids "$(IFS=,; echo "${pid_files[*]}")" "${@:2}" >"$output_directory/$mix.json"
  echo "$(summarize_report "$output_directory/$mix.json" "$mix")" \
    "cpu_us=$(jq '.server_us_per_request | round' "$output_directory/$mix.json")"
done
