#!/usr/bin/env bash
# Usage: real_disks.sh OUTPUT_DIRECTORY
# Limits each node's memory, page cache included, which needs root. Measures MB/s of PUTs of three times that much data
# at real tile sizes, of GETs of uniformly chosen tiles, and of rebuilding the last node, in turn with a bare program.
# The rebuild needs two nodes, which is the default. hosts.sh lists more variables.
#
#   MEMORY_GIB        limit of each node (default 6)
#   RUN_SECONDS       length of the GETs, and the most that the rebuild and put_tiles are measured for (default 10)
#   CONNECTION_COUNT  concurrent requests for tiles (default 96; the generator uses at most 256 for these PUTs)
#
# The bare program's put has 24 requests of 8 MiB in flight. Its put_tiles has Plenum's connections and mean size.
set -euo pipefail
: "${CLUSTER_SIZE:=2}" "${MEMORY_GIB:=6}" "${RUN_SECONDS:=10}" "${CONNECTION_COUNT:=96}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
source "$(dirname "$0")/hosts.sh"

readonly DATA_BYTES=$((3 * MEMORY_GIB << 30)) TILE_BYTES=333000 LAST_NODE=$((MEMBER_COUNT - 1))
readonly KEY_COUNT=$((DATA_BYTES / TILE_BYTES)) WARMUP=4s
# An MD5 of every tile would limit the generator. It still compares every byte that it reads.
readonly tiles=(--sizes lab --keys "$KEY_COUNT" --connections "$CONNECTION_COUNT" --skip-etags)

measure_bare_gets() {
  local flags=(--bytes "$DATA_BYTES" --connections "$CONNECTION_COUNT" --download --random
    --request-bytes "$TILE_BYTES" "${bare_servers[@]}")
  "$BARE" transfer "${flags[@]}" --duration "$WARMUP" >/dev/null
  measure_bare cold_get "${flags[@]}" --duration "${RUN_SECONDS}s"
}

# Its requests are whole blocks, so that no two write the same one.
measure_bare_tile_puts() {
  measure_bare put_tiles --bytes "$DATA_BYTES" --connections "$CONNECTION_COUNT" --duration "${RUN_SECONDS}s" \
    --request-bytes $((TILE_BYTES / 4096 * 4096)) --replicas "$bare_replicas" "${bare_servers[@]}"
}

measure_bare_rebuild() {
  ((HOST_INDEX != LAST_NODE)) || delete_data
  wait_for_hosts
  run_on_generator measure_bare rebuild --bytes "$DATA_BYTES" --connections 24 --copy --replicas "${bare_replicas%,*}" \
    --duration "${RUN_SECONDS}s" "${bare_servers[-1]}"
}

measure_bare_program() {
  run_on_generator measure_bare put --bytes "$DATA_BYTES" --connections 24 --replicas "$bare_replicas" "${bare_servers[@]}"
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_bare_gets
  ((MEMBER_COUNT < 2)) || measure_bare_rebuild
  run_on_nodes delete_data
  run_on_generator measure_bare_tile_puts
}

measure_puts() {
  local start_time=$EPOCHREALTIME
  "${generator[@]}" "${tiles[@]}" --prefill-only 2>>"$output_directory/generator.log"
  add_rate put_acknowledged "$DATA_BYTES" "$start_time"
  wait_for_copies "$KEY_COUNT"
  add_rate put "$(get_metric 0 live_bytes)" "$start_time"
}

measure_gets() {
  local report=$output_directory/get.json
  "${generator[@]}" "${tiles[@]}" --skip-prefill --mix get --skew 0 --warmup "$WARMUP" --duration "${RUN_SECONDS}s" \
    --output "$report" >>"$output_directory/generator.log"
  figures+=" cold_get=$(get_figure "$report" get megabytes_per_second) errors=$(get_figure "$report" get errors)"
}

get_stored_bytes() { du --summarize -B1 "$disk_directory" 2>/dev/null | cut -f1 || true; }

has_stored() { (($(get_stored_bytes) >= $1)); }

# Runs on the last node, whose disk unlike its metrics is always current. The first 10% leave out the throttle's start.
measure_rebuild() {
  local start_time start_bytes deadline
  delete_data
  start_own_node
  wait_until has_stored $((DATA_BYTES / 10))
  start_time=$EPOCHREALTIME start_bytes=$(get_stored_bytes) deadline=$((SECONDS + RUN_SECONDS))
  until ((SECONDS >= deadline)) || has_stored $((DATA_BYTES * 9 / 10)); do sleep 0.1; done
  add_rate rebuild $(($(get_stored_bytes) - start_bytes)) "$start_time"
  exchange_file rebuild 0 32 --request PUT --data "$(printf %-32s "$figures")"
}

measure_plenum() {
  run_on_generator measure_puts
  run_on_nodes evict_files "$disk_directory"
  run_on_generator measure_gets
  ((MEMBER_COUNT >= 2)) || return 0
  ((HOST_INDEX != LAST_NODE)) || measure_rebuild
  wait_for_hosts
  figures+=" $(exchange_file rebuild 0 32 | xargs)"
}

prepare_hosts "$@"
create_cgroup memory
limit_memory "${MEMORY_GIB}G"
join_cgroup "$bare_pid"
compare_programs measure_bare_program measure_plenum
