#!/usr/bin/env bash
# Usage: catch_up.sh OUTPUT_DIRECTORY WRITER_COUNT
# The last node of a temporary local cluster is killed and misses 16-byte writes from sequential writers, each with its
# own bucket. It then catches up under load, twice from the same disk: as a restarted process, and without its witness,
# as after a reboot. Prints one line for each phase, with the GET p99 during and after it, for the load on the other nodes
# and for readers on the returning one. Fails on a wrong answer, unequal digests, a catch-up that stops,
# or an index read amplification of 10 or more. Needs jq. cluster.sh lists more environment variables.
#
#   WRITE_COUNT    writes that the node misses (default 12000000, which takes about 6 GB)
#   LOAD_SCALE     fraction of the lab load during a catch-up (default 0.1); 0 for no clients at all
#   STALL_SECONDS  time without a copied record after which a catch-up has stopped (default 120)
#   CLUSTER_SIZE   number of nodes (default 3)
set -euo pipefail
: "${CLUSTER_SIZE:=3}" "${WRITE_COUNT:=12000000}" "${LOAD_SCALE:=0.1}" "${STALL_SECONDS:=120}"
source "$(dirname "$0")/cluster.sh"

readonly LAST_NODE=$((CLUSTER_SIZE - 1)) MAX_READ_AMPLIFICATION=9 WRITER_CONNECTIONS=768 SETTLE_SECONDS=4
declare -A load_pids=() load_start_times=()

# Prints "TIME INDEX READ_AMPLIFICATION OBJECT_COUNT" for each running node, four times a second.
sample_nodes() {
  local node_index
  while sleep 0.25; do
    for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
      get_metrics "$node_index" | awk -v prefix="$EPOCHSECONDS $node_index" '
        $1 == "plenum_store_index_read_amplification" { amplification = $2 }
        $1 == "plenum_objects" { count = $2 }
        END { if (NR) printf "%s %d %d\n", prefix, amplification, count }'
    done
  done
}

# Usage: format_peaks START_TIME. Prints each node's highest read amplification since then.
format_peaks() {
  awk -v start="$1" -v count="$CLUSTER_SIZE" '$1 >= start && $3 > peaks[$2] { peaks[$2] = $3 }
    END { for (node = 0; node < count; node++) printf "%s%d", node ? "," : "", peaks[node] }' "$samples_file"
}

has_ended() { ! ps -L -o stat= -p "$1" | grep --invert-match '^Z' >/dev/null; }

kill_last_node() {
  local pid
  pid=$(<"$last_directory/pid")
  kill -KILL "$pid"
  wait_until has_ended "$pid"
}

remove_last_witness() {
  local cluster_id witnesses
  cluster_id=$(sed -n 's/^id = .\(.*\).$/\1/p' "$last_directory/plenum.toml")
  witnesses=$(find /dev/shm -maxdepth 2 -user "$UID" -name "$cluster_id-node-$LAST_NODE-*" -print -delete || true)
  [[ -n $witnesses ]] || exit_with_error "found no witness of node $LAST_NODE under /dev/shm"
}

write_missed_objects() {
  local start_time=$EPOCHSECONDS writer_index pid pids=()
  for ((writer_index = 0; writer_index < writer_count; writer_index++)); do
    "${generator[@]}" --endpoints "${PLENUM_ENDPOINTS%,*}" --bucket "rig-$writer_index" --sizes 16 --prefill-only \
      --keys $((WRITE_COUNT / writer_count)) --connections $((WRITER_CONNECTIONS / writer_count)) \
      2>>"$output_directory/writers.log" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do
    wait "$pid" || exit_with_error "a writer failed: $(tail -n 1 "$output_directory/writers.log")"
  done
  echo "phase=write writers=$writer_count objects=$WRITE_COUNT seconds=$((EPOCHSECONDS - start_time))" \
    "read_amplification=$(format_peaks "$start_time")"
}

# Usage: get_progress INDEX. Prints "OBJECT_COUNT PULLED_COUNT IS_DONE" from the status, since metrics lag by up to 2 s.
get_progress() {
  curl --silent --max-time 5 "http://127.0.0.1:$((BASE_PORT + 200 + $1))/v1/status" |
    jq --raw-output --argjson index "$1" '.nodes[$index] | [.object_count, .repair.counters.records_pulled // 0,
      .state == "voting" and (.repair.catch_up.remaining // 0) == 0] | @tsv'
}

# Usage: wait_for_catch_up EXPECTED_COUNT. Returns when the last node votes, has nothing to copy, and has that many objects.
wait_for_catch_up() {
  local expected_count=$1 count pulled_count is_done last_pulled_count=0 deadline=$((SECONDS + STALL_SECONDS))
  while sleep "$POLL_SECONDS"; do
    read -r count pulled_count is_done < <(get_progress "$LAST_NODE") || count=0 pulled_count=0 is_done=false
    if [[ $is_done == true ]] && ((count >= expected_count)); then
      return
    fi
    if ((pulled_count > last_pulled_count)); then
      last_pulled_count=$pulled_count deadline=$((SECONDS + STALL_SECONDS))
    fi
    ((SECONDS < deadline)) || exit_with_error "the catch-up stopped at $count of $expected_count objects;" \
      "read_amplification=$(format_peaks 0)"
  done
}

# Sets digest if all nodes report the same one.
has_equal_digests() {
  local digests
  digests=$("$PLENUM" status --config "$last_directory/plenum.toml" --json | grep -o '"digest": *"[^"]\+"' || true)
  digest=$(cut -d '"' -f 4 <<<"$digests" | sort -u)
  (($(wc -l <<<"$digests") == CLUSTER_SIZE && $(wc -l <<<"$digest") == 1))
}

# Usage: start_load NAME [flags of plenum bench]
start_load() {
  "${generator[@]}" "${@:2}" --skip-prefill --warmup 0s --duration 1h --output "$output_directory/$1.json" >"$output_directory/$1.txt" &
  load_pids[$1]=$! load_start_times[$1]=$EPOCHSECONDS
}

# Usage: stop_load NAME START_TIME END_TIME. Prints the GET p99 in that period, and after the following SETTLE_SECONDS.
stop_load() {
  local from=$(($2 - load_start_times[$1])) to=$(($3 - load_start_times[$1])) result_file=$output_directory/$1.json
  kill "${load_pids[$1]}"
  wait "${load_pids[$1]}" || exit_with_error "the load failed; see $output_directory/$1.txt"
  echo "load=$1 p99_ms_during=$(get_read_p99 "$result_file" --from "$((from > 0 ? from : 0))" --to "$to")" \
    "p99_ms_after=$(get_read_p99 "$result_file" --from $((to + SETTLE_SECONDS)))"
}

has_load() { [[ $LOAD_SCALE != 0 ]]; }

is_serving() { (($(get_metric "$LAST_NODE" ready))); }

# Usage: format_seconds START_TIME END_TIME
format_seconds() { awk "BEGIN { printf \"%.2f\", $2 - $1 }"; }

# Usage: format_recovery_seconds START_TIME. The log has the exact time of the first vote.
format_recovery_seconds() {
  local voted_at
  voted_at=$(sed -n 's/^{"time":"\([^"]*\)".*"msg":"voting".*/\1/p' "$last_directory/log" | tail -n 1)
  format_seconds "$1" "$(date --date "$voted_at" +%s.%N)" | sed 's/^-.*/0/'
}

# Usage: measure_catch_up PHASE
measure_catch_up() {
  local phase=$1 start_time end_time cpu_seconds expected_count
  if has_load; then
    start_load "$phase" "${load_flags[@]}"
    sleep 3
  fi
  read -r expected_count _ < <(get_progress 0)
  start_time=$EPOCHREALTIME
  taskset -c "$SERVER_CPUS" "$PLENUM" serve --config "$last_directory/plenum.toml" >>"$last_directory/log" 2>&1 &
  disown # Its kill is no news.
  if has_load; then
    wait_until is_serving
    start_load "$phase-own" "${own_load_flags[@]}"
  fi
  wait_for_catch_up "$expected_count"
  end_time=$EPOCHREALTIME cpu_seconds=$(get_metric "$LAST_NODE" process_cpu_seconds_total)
  if has_load; then
    sleep $((2 * SETTLE_SECONDS))
    stop_load "$phase" "${start_time%.*}" "${end_time%.*}"
    stop_load "$phase-own" "${start_time%.*}" "${end_time%.*}"
  fi
  wait_until has_equal_digests
  echo "phase=$phase writers=$writer_count seconds=$(format_seconds "$start_time" "$end_time")" \
    "recovery_seconds=$(format_recovery_seconds "$start_time") cpu_seconds=$cpu_seconds read_amplification=$(format_peaks "${start_time%.*}")" \
    "recoveries=$(get_metric "$LAST_NODE" recoveries_total) equal_digests=$digest"
}

# Keeps the logs, and ends the last node, which is no longer a child of plenum dev.
stop_all() {
  local node_index
  kill -KILL "$(<"$last_directory/pid")" 2>/dev/null || true
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    cp "$cluster_directory/node-$node_index/log" "$output_directory/node-$node_index.log"
  done
  stop_cluster
}

[[ $# -eq 2 && $2 =~ ^[1-9][0-9]?$ ]] || exit_with_error "usage: $0 OUTPUT_DIRECTORY WRITER_COUNT (1 to 99)"
create_output_directory "$1"
readonly writer_count=$2 samples_file=$output_directory/samples.txt
start_cluster
readonly last_directory=$cluster_directory/node-$LAST_NODE
readonly load_flags=(--lab --scale "$LOAD_SCALE" --endpoints "${PLENUM_ENDPOINTS%,*}")
readonly own_load_flags=(--lab --scale "$(awk "BEGIN { print $LOAD_SCALE / $LAST_NODE }")" --mix get --prefix own/ --endpoints "${PLENUM_ENDPOINTS##*,}")
trap stop_all EXIT
sample_nodes >"$samples_file" &

if has_load; then
  "${generator[@]}" "${load_flags[@]}" --prefill-only 2>"$output_directory/writers.log"
  "${generator[@]}" "${own_load_flags[@]}" --prefill-only 2>>"$output_directory/writers.log"
fi
wait_until has_equal_digests
kill_last_node
cp -a --sparse=always "$last_directory/data" "$work_directory/saved-data"
write_missed_objects
measure_catch_up killed

kill_last_node
rm -rf "$last_directory/data"
mv "$work_directory/saved-data" "$last_directory/data"
remove_last_witness
measure_catch_up rebooted

awk -v limit="$MAX_READ_AMPLIFICATION" '$3 > limit { exit 1 }' "$samples_file" ||
  exit_with_error "read amplification exceeded $MAX_READ_AMPLIFICATION: $(format_peaks 0)"
