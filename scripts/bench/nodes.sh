# shellcheck shell=bash
# Sourced after cluster.sh: temporary clusters whose nodes start one by one, and ext4 disks on loop devices.
# The disks need root. Their images are under TMPDIR, which is /dev/shm unless it is set.

export TMPDIR=${TMPDIR:-/dev/shm}
node_pids=()
declare -A loop_devices=()

# Usage: create_cluster SIZE. Replaces the previous cluster, and starts no node.
create_cluster() {
  local node_index members=()
  delete_cluster
  for ((node_index = 0; node_index < $1; node_index++)); do
    members+=(--node "node-$node_index=127.0.0.1:$((BASE_PORT + node_index))")
  done
  "$PLENUM" init --dir "$cluster_directory" "${members[@]}" >/dev/null
  # shellcheck source=/dev/null
  source "$cluster_directory/env"
  for ((node_index = 0; node_index < $1; node_index++)); do
    set_key "$node_index" witness_directory "'witness'"
  done
}

# Usage: set_key INDEX KEY TOML_VALUE
set_key() { sed -i "s|^$2 = .*|$2 = $3|" "$cluster_directory/node-$1/plenum.toml"; }

# Usage: set_body_directories INDEX COUNT [COMMAND]... Runs COMMAND with each new directory as its last argument.
set_body_directories() {
  local node_index=$1 count=$2 index list=
  shift 2
  for ((index = 0; index < count; index++)); do
    mkdir -p "$cluster_directory/node-$node_index/disk-$index"
    "${@:-true}" "$cluster_directory/node-$node_index/disk-$index"
    list+="'disk-$index',"
  done
  set_key "$node_index" body_directories "[$list]"
}

# Usage: mount_disk SIZE DIRECTORY. Mounts a new file system, and sets loop_devices[DIRECTORY].
mount_disk() {
  local image
  image=$(mktemp -p "$work_directory")
  truncate --size "$1" "$image"
  mkfs.ext4 -q -m 0 -T largefile -E lazy_itable_init=0,lazy_journal_init=0 "$image"
  mount -o loop "$image" "$2"
  rm "$image"
  loop_devices[$2]=$(findmnt --noheadings --output MAJ:MIN --raw "$2")
}

unmount_disk() {
  umount --lazy "$1"
  unset "loop_devices[$1]"
}

start_node() {
  taskset -c "$SERVER_CPUS" "$PLENUM" serve --config "$cluster_directory/node-$1/plenum.toml" \
    >>"$output_directory/node-$1.log" 2>&1 &
  node_pids[$1]=$!
}

kill_node() {
  {
    kill -KILL "${node_pids[$1]}"
    wait "${node_pids[$1]}"
  } 2>/dev/null || true
  unset "node_pids[$1]"
}

is_ready() { (($(get_metric "$1" ready) && $(get_metric "$1" voting))); }

# Usage: start_nodes COUNT
start_nodes() {
  local node_index
  for ((node_index = 0; node_index < $1; node_index++)); do start_node "$node_index"; done
  for ((node_index = 0; node_index < $1; node_index++)); do wait_until is_ready "$node_index"; done
}

delete_cluster() {
  local node_index directory
  for node_index in "${!node_pids[@]}"; do kill_node "$node_index"; done
  for directory in "${!loop_devices[@]}"; do unmount_disk "$directory"; done
  rm -rf "$cluster_directory"
}

# Usage: calculate FORMAT EXPRESSION
calculate() { awk "BEGIN { printf \"$1\", ($2) }"; }

# Usage: print_total REPORT_FILE. Prints the heading and the total of a report of plenum bench.
print_total() { sed -n '/ operation /p; / total /p' "$1"; }
