#!/usr/bin/env bash
# One run of cold.sh, which sets one value of each of its lists. The run with RUN=prefill creates the disk images, and
# every other starts from a copy of them.
#
#   MEMORY_MIB       limit of each node, page cache included (default 512)
#   DATA_RATIO       prefilled data in multiples of that limit (default 10)
#   DISK_MBPS        MB/s of a disk, reads and writes together (default 30). With unlimited disks it only scales LOAD.
#   DISK_IOPS        operations per second of a disk with DISK=operations (default 200)
#   READ_AHEAD_KIB   read-ahead of the disks (default 128)
#   WARMUP_SECONDS   (default 15)
#   RUN_SECONDS      (default 30)
#   CONNECTION_COUNT (default 2100, and 224 with LOAD=max). The warm-up must use each, since a node closes unused ones.
#   SIZES            lab-sparse (default), whose images are small, or lab for a store that compresses
#   PREFILL_PROGRAM  binary whose images all programs start from (default: each program's own)
#   PROBE_COMMAND    shell command that starts with the measurement, such as a profiler, in the run's output directory
#   ROUND_TRIP_MS    between the gateway and the nodes, on one machine (default 0)
#   DELAY_PROGRAM    binary of ./delay, which adds that round trip (default: built)
#   DISK_EMULATOR    binary of ./disk (default: built)
set -euo pipefail
: "${MEMORY_MIB:=512}" "${DISK_MBPS:=30}" "${DISK_IOPS:=200}" "${READ_AHEAD_KIB:=128}" "${SIZES:=lab-sparse}"
: "${WARMUP_SECONDS:=15}" "${RUN_SECONDS:=30}" "${SERVER_CPUS:=0-$(($(nproc) - 1))}" "${GENERATOR_CPUS:=$SERVER_CPUS}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/timeline.sh"
source "$(dirname "$0")/cold_nodes.sh"
source "$(dirname "$0")/cold_plenum.sh"
# shellcheck source=/dev/null
[[ $PROGRAM != *.sh ]] || source "$PROGRAM"

readonly TILE_BYTES=333000 FAULT_SECOND=$((RUN_SECONDS / 2))
declare -rA FAULT_COMMANDS=([none]=true [control]=true [kill]="signal_node 0 KILL" [pause]="signal_node 0 STOP"
  [slow]="signal_disk 0 USR2" [hang]="signal_disk 0 STOP")

is_disk_emulated() { [[ $DISK == @(bandwidth|operations) ]]; }

# Usage: get_key_count MEMORY_MULTIPLE
get_key_count() { calculate %.0f "$1 * $MEMORY_MIB * 1048576 / $TILE_BYTES"; }

validate_case() {
  is_disk_emulated || [[ $DISK == @(memory|real) ]] ||
    exit_with_error "DISK=$DISK: expected bandwidth, operations, memory or real"
  [[ -n ${FAULT_COMMANDS[$FAULT]:-} ]] || exit_with_error "FAULT=$FAULT: expected one of ${!FAULT_COMMANDS[*]}"
  is_disk_emulated || [[ $FAULT != @(slow|hang) ]] || exit_with_error "FAULT=$FAULT needs DISK=bandwidth or operations"
  [[ $RUN == prefill ]] || (($(get_key_count "$WORKING_SET") <= key_count)) ||
    exit_with_error "WORKING_SET=$WORKING_SET exceeds DATA_RATIO=$DATA_RATIO"
}

# Usage: start_on_images DIRECTORY
start_on_images() {
  divide_cpus
  run_for_nodes limit_node_memory
  run_for_nodes attach_image "$1"
  # shellcheck source=/dev/null
  source "$cluster_directory/env"
  wait_for_hosts
  start_store
  wait_for_hosts
}

prefill_images() {
  rm -rf "$kept_directory"
  mkdir -p "$kept_directory"
  configure_store
  run_for_nodes create_image "$work_directory"
  start_on_images "$work_directory"
  "${generator[@]}" --prefill-only --sizes "$SIZES" --keys "$key_count" --connections 21 --skip-etags
  wait_for_hosts
  run_for_nodes wait_for_copies
  wait_for_hosts
  run_for_nodes signal_node TERM
  for node_index in "${local_nodes[@]}"; do wait_until has_node_exited "$node_index"; done
  release_nodes
  find "$work_directory" -maxdepth 1 -name '*.img' -exec mv --target-directory "$kept_directory" {} +
  cp --archive "$cluster_directory" "$kept_directory/cluster"
}

wait_for_copies() { READY_TIMEOUT_SECONDS=900 wait_until has_all_copies "$1" "$key_count"; }

start_on_copies() {
  local directory=$work_directory
  cp --archive "$kept_directory/cluster" "$cluster_directory"
  if [[ $DISK == real ]]; then
    create_disk_directory
    directory=$disk_directory
    printf '%s\n' "${local_nodes[@]}" | xargs -r -P 0 -I {} bash -ec \
      "$(declare -f copy_used_blocks)"'; copy_used_blocks "$@"' bash {} "$kept_directory" "$directory" \
      2>"$output_directory/copy.log"
  else
    find "$kept_directory" -maxdepth 1 -name '*.img' -print0 |
      xargs -0 -r -n 1 -P 0 cp --reflink=never --sparse=always --target-directory "$directory"
  fi
  sync --file-system "$directory"
  start_on_images "$directory"
}

# Sets load_flags, and writes queue.json.
plan_load() {
  local mix=get
  [[ $PUT_PERCENT == 0 ]] || mix=get=100,put=$PUT_PERCENT
  load_flags=(--sizes "$SIZES" --keys "$(get_key_count "$WORKING_SET")" --mix "$mix" --skew "$SKEW"
    --schedule-seed "$RUN" --warmup "${WARMUP_SECONDS}s" --duration "${RUN_SECONDS}s")
  if [[ $LOAD == max ]]; then
    echo null >"$output_directory/queue.json"
    load_flags+=(--connections "${CONNECTION_COUNT:-224}")
  else
    "$GENERATOR" bench queue "${load_flags[@]}" "${limit_flags[@]}" --disks "$CLUSTER_SIZE" --load "$LOAD" --json \
      >"$output_directory/queue.json"
    load_flags+=(--connections "${CONNECTION_COUNT:-2100}" --rate "$(jq .rate "$output_directory/queue.json")")
  fi
}

# Usage: gather_counters NAME TEXT. Writes the TEXT of every node's host to NAME.txt.
gather_counters() {
  local node_index
  ! has_hosts || publish_text "$1-$HOST_INDEX" "$2"
  wait_for_hosts
  if has_hosts; then
    for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do fetch_text "$1-$node_index" && echo; done
  else
    echo "$2"
  fi >"$output_directory/$1.txt"
}

# Starts a gateway beside the generator, and makes it the only endpoint.
start_proxy() {
  if ((${ROUND_TRIP_MS:-0} > 0)); then
    start_delay "$ROUND_TRIP_MS"
    PLENUM_ENDPOINTS=${PLENUM_ENDPOINTS//127.0.0.1/$DISTANT_ADDRESS}
  fi
  "$PLENUM" gateway --listen "127.0.0.1:$((BASE_PORT + 80))" --admin-listen "127.0.0.1:$((BASE_PORT + 280))" \
    --nodes "$PLENUM_ENDPOINTS" >"$output_directory/gateway.log" 2>&1 &
  PLENUM_ENDPOINTS=http://127.0.0.1:$((BASE_PORT + 80))
  wait_until curl --silent --fail --noproxy '*' --output /dev/null "$PLENUM_ENDPOINTS/-/ready"
}

measure_load() {
  local start_time generator_pid counters_before counters_after
  if [[ $PROXY != none ]]; then
    ! is_generator || start_proxy
  elif [[ $FAULT == @(control|kill|pause) ]]; then
    # Clients avoid a failed node, so the other nodes receive the whole load, before the fault too.
    PLENUM_ENDPOINTS=${PLENUM_ENDPOINTS#*,}
  fi
  run_for_nodes signal_disk USR1
  start_time=$(get_start_time)
  share_variable start_time
  "${generator[@]}" "${load_flags[@]}" --skip-prefill --skip-etags --start-at "$start_time" --per-endpoint --series \
    --output "$output_directory/result.json" "$@" >"$output_directory/report.txt" &
  generator_pid=$!
  sleep_until $((start_time + WARMUP_SECONDS))
  counters_before=$(run_for_nodes get_node_counters)
  env --chdir "$output_directory" bash -c "${PROBE_COMMAND:-}" &
  sleep_until $((start_time + WARMUP_SECONDS + FAULT_SECOND))
  ! is_local_node 0 || ${FAULT_COMMANDS[$FAULT]}
  sleep_until $((start_time + WARMUP_SECONDS + RUN_SECONDS))
  counters_after=$(run_for_nodes get_node_counters)
  wait "$generator_pid" || exit_status=$?
  gather_counters counters_before "$counters_before"
  gather_counters counters_after "$counters_after"
  run_for_nodes signal_disk CONT
  run_for_nodes signal_node CONT
  run_for_nodes save_diagnostics
  [[ $PROXY == none ]] || ! is_generator || get_metrics 80 >"$output_directory/gateway.metrics"
}

print_figures() {
  local merge=("$GENERATOR" bench merge "$output_directory/result.json" --json)
  jq --from-file "$(dirname "$0")/cold_figures.jq" --arg case "$case_name" --arg program "$program_name" \
    --arg run "$RUN" --arg fault "$FAULT" --slurpfile queue "$output_directory/queue.json" \
    --rawfile before "$output_directory/counters_before.txt" --rawfile after "$output_directory/counters_after.txt" \
    --slurpfile halves <("${merge[@]}" --to "$FAULT_SECOND" || true; "${merge[@]}" --from "$FAULT_SECOND") \
    "$output_directory/result.json" | tee "$output_directory/figures.json" |
    jq --raw-output 'to_entries | map("\(.key)=\(.value)") | join(" ")'
}

key_count=$(get_key_count "$DATA_RATIO") program_name=$(basename "$PROGRAM" .sh) exit_status=0
kept_directory=$IMAGE_DIRECTORY/$(basename "${PREFILL_PROGRAM:-$PROGRAM}" .sh)-$SIZES-$key_count
kept_directory+=-$CLUSTER_SIZE${HOST_INDEX:+-host-$HOST_INDEX}
limit_flags=(--disk-bytes $((DISK_MBPS * 1000000)))
[[ $DISK != operations ]] || limit_flags=(--disk-operations "$DISK_IOPS")
validate_case
case_name=images
[[ $RUN == prefill ]] || case_name=$DISK-load$LOAD-skew$SKEW-put$PUT_PERCENT-set$WORKING_SET-$FAULT
[[ ${PROXY:-none} == none ]] || case_name+=-$PROXY
[[ $RUN != prefill || ! -d $kept_directory/cluster ]] || exit 0

PLENUM=$PROGRAM
rm -rf "${1:?}/$case_name/$program_name-$RUN"
prepare_nodes "$1/$case_name/$program_name-$RUN"
trap 'release_nodes; clean_up' EXIT
if [[ $RUN == prefill ]]; then
  prefill_images
else
  plan_load
  start_on_copies
  measure_load "${@:2}"
  ! is_generator || print_figures
fi
release_nodes
wait_for_hosts
continue_on_generator
! has_hosts || sleep 2 # The others still poll the last barrier.
exit "$exit_status"
