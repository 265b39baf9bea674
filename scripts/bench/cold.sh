#!/usr/bin/env bash
# Usage: cold.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --http2]
# Measures GETs of real-size tiles on nodes with limited memory and limited disks, which needs root and FUSE.
# Prints a line for each run, and then a table. docs/benchmarking.md explains the figures.
#
# Each of these is a list separated by spaces. Every combination is run, and the programs alternate.
#   PROGRAM       Plenum binaries (default: built from this checkout), or adapters NAME.sh; see cold_plenum.sh
#   DISK          bandwidth (default), operations, memory (unlimited), or real (unlimited, under DISK_DIRECTORY)
#   LOAD          percent of the disks' limit if nothing is cached (default 75), or max for a closed loop
#   SKEW          Zipf exponent; 0 is uniform (default)
#   PUT_PERCENT   PUTs for every 100 GETs (default 0). Every disk writes every PUT, which counts towards LOAD.
#   FAULT         none (default), kill, pause, slow or hang: of node 0 or its disk, in the second half of the run.
#                 control has the clients and the figures of kill, and no fault.
#   PROXY         none (default), or gateway, which all requests then pass
#   WORKING_SET   data that is read, in multiples of one node's memory (default DATA_RATIO)
#
#   REPEAT_COUNT  runs of each combination (default 3). Runs with equal numbers send equal requests.
#   JOB_COUNT     concurrent runs (default 1). Each needs about 10 x MEMORY_MIB of memory, and 6 idle cores.
#   IMAGE_DIRECTORY  keeps the prefilled disks of each program's file name for later calls (default: temporary)
#
# cold_run.sh and cluster.sh list more variables.
set -euo pipefail
script_directory=$(dirname "$0")
source "$script_directory/cluster.sh"
source "$script_directory/nodes.sh"

# Usage: append_values NAME VALUES. Prints each line of the input once for each value, with NAME=VALUE appended.
append_values() {
  local line value
  while read -r line; do
    for value in $2; do printf '%s %s=%q\n' "$line" "$1" "$value"; done
  done
}

list_runs() {
  seq -f RUN=%g "${REPEAT_COUNT:-3}" | append_values DISK "${DISK:-bandwidth}" | append_values LOAD "${LOAD:-75}" |
    append_values SKEW "${SKEW:-0}" | append_values PUT_PERCENT "${PUT_PERCENT:-0}" |
    append_values FAULT "${FAULT:-none}" | append_values WORKING_SET "${WORKING_SET:-$DATA_RATIO}" |
    append_values PROXY "${PROXY:-none}" | append_values PROGRAM "$PROGRAM"
}

# Runs cold_run.sh with the variables of each line of the input. On one machine, each run has its own loopback network.
execute_runs() {
  local wrapper=(unshare --mount --net sh -c 'ip link set lo up && exec env "$@"' sh) job_count=${JOB_COUNT:-1} line
  ! has_hosts || wrapper=(unshare --mount env) job_count=1
  while read -r line; do
    echo "$line$(printf ' %q' "$script_directory/cold_run.sh" "$@")"
  done | xargs --no-run-if-empty --max-lines=1 --max-procs="$job_count" "${wrapper[@]}"
}

create_output_directory "$@"
create_disk_directory
work_directory=$disk_directory
trap stop_cluster EXIT
: "${PROGRAM:=${PLENUM:-$(build_program cmd/plenum)}}" "${GENERATOR:=$(build_program cmd/plenum)}"
: "${DISK_EMULATOR:=$(build_program scripts/bench/disk)}" "${IMAGE_DIRECTORY:=$work_directory}" "${DATA_RATIO:=10}"
export GENERATOR DISK_EMULATOR IMAGE_DIRECTORY DATA_RATIO

echo RUN=prefill DISK=bandwidth FAULT=none | append_values PROGRAM "${PREFILL_PROGRAM:-$PROGRAM}" | execute_runs "$1"
exit_status=0
list_runs | execute_runs "$@" || exit_status=$?
! is_generator || "$script_directory/cold_table.sh" "$output_directory"
exit "$exit_status"
