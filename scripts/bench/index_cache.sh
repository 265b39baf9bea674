#!/usr/bin/env bash
# Usage: index_cache.sh OUTPUT_DIRECTORY
# Limits one node's memory, page cache included, which needs root. Its index is far larger than its block cache, as at
# full scale. Looks up uniformly chosen keys while idle, during an ingest of three times the limit, and during uniform GETs
# of those tiles. Prints their p99 and the share of the index that is in the page cache. cluster.sh lists more variables.
#
#   DISK_DIRECTORY  directory on the disk under test (default /var/tmp)
#   MEMORY_GIB      limit of the node (default 6)
#   KEY_COUNT       keys in the index (default 1000000)
#   LOOKUP_RATE     HEAD/s (default 100). That reads each block about as often as 18,000/s do among 180 million keys.
set -euo pipefail
: "${MEMORY_GIB:=6}" "${KEY_COUNT:=1000000}" "${LOOKUP_RATE:=100}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly keys=(--sizes 16 --keys "$KEY_COUNT")
readonly tiles=(--sizes lab --keys $(((3 * MEMORY_GIB << 30) / 333000)) --connections 32)

get_cached_percent() {
  find "$disk_directory" -name '*.sst' -exec fincore --bytes --noheadings --output RES,SIZE {} + |
    awk '{ cached += $1; size += $2 } END { printf "%.0f", 100 * cached / size }'
}

# Usage: look_up_during PHASE COMMAND...
look_up_during() {
  local report=$output_directory/$1.json load_pid start_time=$SECONDS
  "${generator[@]}" "${keys[@]}" --skip-prefill --mix head --skew 0 --rate "$LOOKUP_RATE" --connections 64 --warmup 0s \
    --duration 1h --output "$report" >>"$output_directory/generator.log" &
  load_pid=$!
  "${@:2}"
  kill "$load_pid"
  wait "$load_pid"
  echo "phase=$1 seconds=$((SECONDS - start_time)) index_cached_percent=$(get_cached_percent)" \
    "p50_ms=$(get_figure "$report" head p50_ms) p99_ms=$(get_figure "$report" head p99_ms)"
}

read_tiles() {
  "${generator[@]}" "${tiles[@]}" --skip-prefill --skip-etags --mix get --skew 0 --duration 30s \
    --output "$output_directory/tiles.json" >>"$output_directory/generator.log"
}

prepare_nodes "$@"
create_disk_directory
create_cgroup memory
limit_memory "${MEMORY_GIB}G"
create_cluster 1
set_key 0 data_directory "'$disk_directory/data'"
start_nodes 1
join_cgroup "${node_pids[0]}"
"${generator[@]}" "${keys[@]}" --prefill-only 2>"$output_directory/generator.log"
kill "${node_pids[0]}"
wait "${node_pids[0]}"
set_key 0 index_cache_size "'8MiB'"
start_nodes 1
join_cgroup "${node_pids[0]}"
look_up_during idle sleep 5
look_up_during ingest "${generator[@]}" "${tiles[@]}" --prefill-only 2>>"$output_directory/generator.log"
look_up_during reads read_tiles
echo "tile_megabytes_per_second=$(get_figure "$output_directory/tiles.json" get megabytes_per_second)"
