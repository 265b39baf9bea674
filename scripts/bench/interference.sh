#!/usr/bin/env bash
# Usage: interference.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --scale 0.5]
# Runs the lab load against a temporary local cluster beside other heavy work. Writes interference.json,
# interference.svg, events.txt, phases.txt, and the other work's own figures in background.txt.
# cluster.sh and timeline.sh list the environment variables.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/timeline.sh"

readonly PHASES=(
  "healthy:true"
  "listings:start_background --lab --skip-prefill --mix list --rate 100 --connections 7"
  "mass delete:start_background --sizes 1KiB --mix put=100,delete-objects=1 --rate 5000 --connections 140"
  "collection and compaction:true"
  "scan upload:start_background --mix multipart --multipart-size 64MiB --rate 1 --connections 7"
  "healthy again:true"
)

start_background() {
  "${generator[@]}" --skip-prefill --warmup 0s --duration "$((PHASE_SECONDS - 1))s" "$@" >>"$output_directory/background.txt" 2>&1 &
}

create_output_directory "$@"
shift
: >"$output_directory/background.txt"
start_cluster
run_timeline interference "Lab load beside other work" "" "$@"
