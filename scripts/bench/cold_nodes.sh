# shellcheck shell=bash
# Sourced by cold_run.sh: the disk and the memory cgroup of each node on this host.

local_nodes=() node_cgroups=() emulator_pids=() disk_devices=()
for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
  ! is_local_node "$node_index" || local_nodes+=("$node_index")
done

# Usage: run_for_nodes FUNCTION [ARGUMENT]... Passes each local node's index as the first argument.
run_for_nodes() {
  local node_index
  for node_index in "${local_nodes[@]}"; do "$1" "$node_index" "${@:2}"; done
}

limit_node_memory() {
  create_cgroup memory "-$1"
  limit_memory "${MEMORY_MIB}M"
  node_cgroups[$1]=$cgroup
  echo "echo \$\$ >'$cgroup/cgroup.procs' && exec \"\$@\"" >"$work_directory/join-$1.sh"
  node_wrappers[$1]="sh $work_directory/join-$1.sh ${node_wrappers[$1]:-}"
}

# Usage: signal_node INDEX SIGNAL, signal_disk INDEX SIGNAL
signal_node() { xargs -r kill "-$2" <"${node_cgroups[$1]}/cgroup.procs" 2>/dev/null || true; }

signal_disk() { [[ -z ${emulator_pids[$1]:-} ]] || kill "-$2" "${emulator_pids[$1]}"; }

has_node_exited() { [[ -z $(<"${node_cgroups[$1]}/cgroup.procs") ]]; }

# Usage: create_image INDEX DIRECTORY
create_image() {
  truncate --size "$(calculate %.0f "2 * $DATA_RATIO * $MEMORY_MIB + 16384")M" "$2/$1.img"
  mkfs.ext4 -q -m 0 -i 65536 -J size=64 -E lazy_itable_init=0,lazy_journal_init=0 "$2/$1.img"
}

# Usage: copy_used_blocks INDEX SOURCE_DIRECTORY TARGET_DIRECTORY. Only the free blocks of the copy are holes, because
# e2image writes blocks of zeros to a device.
copy_used_blocks() {
  local device
  truncate --reference "$2/$1.img" "$3/$1.img"
  device=$(losetup --find --show "$3/$1.img")
  e2image -ra "$2/$1.img" "$device"
  losetup --detach "$device"
}

# Usage: attach_image INDEX DIRECTORY. Mounts the node's disk, which has no limit until it receives SIGUSR1.
attach_image() {
  local file=$2/$1.img mount_point=$cluster_directory/node-$1/disk
  mkdir -p "$mount_point" "$work_directory/emulator-$1"
  if is_disk_emulated; then
    # In a session of its own, the emulator outlives an interrupt until its file system is unmounted.
    setsid "$DISK_EMULATOR" "${limit_flags[@]}" "$file" "$work_directory/emulator-$1" &
    emulator_pids[$1]=$! file=$work_directory/emulator-$1/disk
    wait_until test -e "$file"
  fi
  disk_devices[$1]=$(losetup --find --show --direct-io=on "$file")
  blockdev --setra $((2 * READ_AHEAD_KIB)) "${disk_devices[$1]}"
  mount -o noatime "${disk_devices[$1]}" "$mount_point"
  losetup --detach "${disk_devices[$1]}" # Takes effect at the unmount.
}

# Prints the node's totals: bytes read, bytes written, disk operations, its machine's busy and idle CPU ticks,
# processes killed for lack of memory, and bytes scrubbed.
get_node_counters() {
  awk '{ printf "%.0f %.0f %.0f ", $3 * 512, $7 * 512, $1 + $5 }' "/sys/block/${disk_devices[$1]#/dev/}/stat"
  awk '$1 == "cpu" { printf "%.0f %.0f ", $2 + $3 + $4 + $7 + $8 + $9, $5 + $6 }' /proc/stat
  grep -hs '^oom_kill ' "${node_cgroups[$1]}"/memory.{oom_control,events} | awk '{ printf "%d ", $2 }' || true
  if [[ $FAULT == none ]]; then get_metric "$1" scrub_bytes_total; else echo 0; fi # A failed node would not answer.
}

# Kills the node, unmounts its disk and removes its cgroup.
release_node() {
  [[ -n ${node_cgroups[$1]:-} ]] || return 0
  signal_disk "$1" CONT
  signal_node "$1" KILL
  wait_until has_node_exited "$1"
  umount --quiet "$cluster_directory/node-$1/disk" || true
  [[ -z ${emulator_pids[$1]:-} ]] || umount --lazy "$work_directory/emulator-$1"
  wait_until rmdir "${node_cgroups[$1]}"
  unset "node_cgroups[$1]" "node_pids[$1]"
} 2>>"$output_directory/release.log"

release_nodes() {
  local node_index
  # A node that still runs would keep the disks of the others busy.
  for node_index in "${!node_cgroups[@]}"; do signal_node "$node_index" KILL; done
  run_for_nodes release_node
} 2>/dev/null
