#!/usr/bin/env bash
# Usage: suite.sh OUTPUT_DIRECTORY [flags of plenum bench suite]
# Runs the standard cases against a temporary local cluster and writes suite.md and suite.json.
# cluster.sh lists the environment variables.
set -euo pipefail
source "$(dirname "$0")/cluster.sh"

create_output_directory "$@"
shift
start_cluster
pid_files=("$cluster_directory"/node-*/pid)
"${generator[@]}" suite --set-public-policy --pause-pid "${pid_files[0]}" --server-pids "$(IFS=,; echo "${pid_files[*]}")" \
  --output "$output_directory/suite.json" "$@" | tee "$output_directory/suite.md"
