#!/usr/bin/env bash
# Usage: compare.sh BINARY OTHER_BINARY SCRIPT [ARGUMENT]...
# Runs a script of this directory with each binary in turn, REPEAT_COUNT times (default 3), and labels its output.
# OTHER_BINARY generates the load for both.
set -uo pipefail
if (($# < 3)); then
  echo "usage: $0 BINARY OTHER_BINARY SCRIPT [ARGUMENT]..." >&2
  exit 1
fi
exit_status=0
for ((run = 1; run <= ${REPEAT_COUNT:-3}; run++)); do
  for binary in "$1" "$2"; do
    PLENUM=$binary GENERATOR=$2 REPEAT_COUNT=1 "${@:3}" | sed --unbuffered "s|^|$(basename "$binary") |" || exit_status=1
  done
done
exit "$exit_status"
