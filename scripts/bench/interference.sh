#!/usr/bin/env bash
# Usage: interference.sh OUTPUT_DIRECTORY [flags of plenum bench, such as --mix get=10,put=1]
# Measures viewers beside other work that goes as fast as the cluster lets it. Every window at one load has the same
# requests at the same times, and the first has no other work. Prints a line for each window: the rate of the work, that
# rate in percent of the one without viewers, and the GET p99 without and with the work. See interference_work.sh for
# the kinds of work, and cluster.sh for more variables. With HOSTS, the last host but one runs the clients of the work.
#
#   WORK            kinds of work (default: listing scan_download scan_upload mass_delete collection control scrub)
#   LOAD            percentages of MAX_RATE; 0 measures the work without viewers (default: 0 5 50)
#   MAX_RATE        requests per second (default: measured in a closed loop)
#   WINDOW_SECONDS  (default 10)
#   RUN             seed of the requests (default 1)
#   DISK            cached (default), or bandwidth or operations for the disks and variables of cold_run.sh
#   PROBE_COMMAND   shell command that starts with each window, such as a profiler, in the output directory
set -euo pipefail
: "${WORK:=listing scan_download scan_upload mass_delete collection control scrub}" "${LOAD:=0 5 50}" "${DISK:=cached}"
: "${WINDOW_SECONDS:=10}" "${WARMUP_SECONDS:=2}" "${RUN:=1}"
export CLIENT_HOST_COUNT=2
script_directory=$(dirname "$0")
source "$script_directory/cluster.sh"
source "$script_directory/nodes.sh"
source "$script_directory/timeline.sh"
source "$script_directory/interference_work.sh"
[[ $DISK == cached ]] || source "$script_directory/interference_cold.sh"

declare -A idle_rates=()
data_flags=(--sizes lab --keys 3000)

is_work_client() { is_local_node "$CLUSTER_SIZE"; }

# One process, because polling would compete with the node on this host.
sleep_until_time() { sleep "$(calculate %.3f "$1 > $EPOCHREALTIME ? $1 - $EPOCHREALTIME : 0")"; }

# Usage: restart_cluster SCRUB_BYTES_PER_SECOND. Only a start begins or resumes a scrub.
restart_cluster() {
  local node_index
  wait_for_hosts
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    [[ -z ${node_pids[node_index]:-} ]] || kill_node "$node_index"
    sed -i "/^\(tombstone_grace\|scrub_bytes_per_second\) /d
      /^\[repair\]/a tombstone_grace = '1s'\nscrub_bytes_per_second = '$1'" \
      "$cluster_directory/node-$node_index/plenum.toml"
  done
  wait_for_hosts
  start_nodes "$CLUSTER_SIZE"
  scrub_rate=$1
}

start_filled_cluster() {
  if [[ $DISK == cached ]]; then
    divide_cpus
    create_cluster "$CLUSTER_SIZE"
    restart_cluster "$PAUSED_SCRUB_RATE"
    "${generator[@]}" "${data_flags[@]}" --connections 21 --prefill-only --skip-etags "$@" 2>>"$work_log"
  else
    attach_cold_disks
    restart_cluster "$PAUSED_SCRUB_RATE"
  fi
  share_variable AWS_ACCESS_KEY_ID
  share_variable AWS_SECRET_ACCESS_KEY
  ! is_work_client || upload_scans
  wait_for_hosts
  [[ $DISK == cached ]] || limit_cold_disks
}

measure_max_rate() {
  "${generator[@]}" "${load_flags[@]}" --connections 224 --duration 6s --output "$output_directory/maximum.json" \
    >>"$work_log"
  ! is_generator || MAX_RATE=$(get_figure "$output_directory/maximum.json" total rate)
  share_variable MAX_RATE
  ! is_generator || echo "max_rate=$MAX_RATE"
}

# Usage: get_window_figure FILE NAME [flags of plenum bench merge]
get_window_figure() { get_figure <("$GENERATOR" bench merge "$1" --json "${@:3}") get "$2"; }

# Usage: print_window KIND LOAD RATE FROM_SECOND TO_SECOND
print_window() {
  local file=$output_directory/$1-$2.json range=(--from "$4" --to "$5") control_range=() p99 control_p99
  (($2 > 0)) || idle_rates[$1]=$3
  printf 'work=%s load=%s rate=%s' "$1" "$2" "$3"
  if (($2 > 0)); then
    [[ $1 == catch_up ]] || control_range=("${range[@]}")
    p99=$(get_window_figure "$file" p99_ms "${range[@]}")
    control_p99=$(get_window_figure "$output_directory/none-$2.json" p99_ms "${control_range[@]}")
    [[ ${idle_rates[$1]:-0} == 0 ]] || printf ' idle_percent=%s' "$(calculate %.0f "100 * $3 / ${idle_rates[$1]}")"
    printf ' control_p99_ms=%s p99_ms=%s ratio=%s p50_ms=%s failed_reads=%s' "$control_p99" "$p99" \
      "$(calculate %.2f "$p99 / $control_p99")" "$(get_window_figure "$file" p50_ms "${range[@]}")" \
      "$(get_window_figure "$file" errors "${range[@]}")"
  fi
  echo " seconds=$(($5 - $4))"
}

# Usage: start_viewers NAME LOAD WARMUP_SECONDS. Replaces the shell. Nodes close connections that stay unused.
start_viewers() {
  sleep_until_time $((window_start - $3 - 2))
  exec "${generator[@]}" "${load_flags[@]}" --rate "$(calculate %.1f "$MAX_RATE * $2 / 100")" --schedule-seed "$RUN" \
    --connections $((20 * $2)) --start-at $((window_start - $3)) --warmup "$3s" --duration 1h \
    --output "$output_directory/$1.json" >"$output_directory/$1.txt"
}

# Usage: run_window KIND LOAD
run_window() {
  local kind=$1 load=$2 warmup_seconds=$WARMUP_SECONDS expected_scrub_rate=$PAUSED_SCRUB_RATE load_pid result
  [[ $kind != scrub ]] || expected_scrub_rate=50MB
  [[ $kind != scrub && $scrub_rate == "$expected_scrub_rate" ]] || restart_cluster "$expected_scrub_rate"
  [[ $kind != catch_up ]] || warmup_seconds=$OUTAGE_SECONDS
  [[ $DISK == cached ]] || evict_bodies
  wait_for_hosts
  window_start=$((EPOCHSECONDS + 2 + ${LEAD_SECONDS[$kind]:-$warmup_seconds}))
  share_variable window_start
  if is_generator && ((load > 0)); then
    start_viewers "$kind-$load" "$load" "$warmup_seconds" &
    load_pid=$!
  fi
  (sleep_until_time "$window_start" && cd "$output_directory" && WINDOW=$kind-$load bash -c "${PROBE_COMMAND:-}") &
  [[ $kind != catch_up ]] || interrupt_last_node
  ! is_work_client || result=$("measure_$kind")
  sleep_until_time $((window_start + WINDOW_SECONDS))
  has_hosts && is_work_client && publish_text "result-$window_start" "$result"
  ! has_hosts || get_metrics "$HOST_INDEX" >"$output_directory/$kind-$load.metrics"
  wait_for_hosts
  if is_generator; then
    [[ -z ${load_pid:-} ]] || { kill "$load_pid" && wait "$load_pid"; } ||
      exit_with_error "the load failed; see $output_directory/$kind-$load.txt"
    # shellcheck disable=SC2086
    [[ $kind == none ]] || print_window "$kind" "$load" ${result:-$(fetch_text "result-$window_start")}
  fi
  ! is_work_client || wait_until has_no_tombstones
}

for kind in $WORK; do
  [[ $(type -t "measure_$kind") ]] || exit_with_error "WORK has the unknown kind $kind"
done
[[ $DISK == cached ]] || create_cold_images "$1"
prepare_nodes "$@"
shift
work_log=$output_directory/work.log
start_filled_cluster "$@"
load_flags=("${data_flags[@]}" --mix get --skew 0 --skip-prefill --skip-etags "$@")
[[ -n ${MAX_RATE:-} ]] || measure_max_rate
for load in $LOAD; do
  ((load == 0)) || run_window none "$load"
  for kind in $WORK; do
    [[ $load == 0 && $kind == @(control|catch_up|periodic_scans) ]] || run_window "$kind" "$load"
  done
done
wait_for_hosts
continue_on_generator
! has_hosts || sleep 2 # The others still poll the last barrier.
