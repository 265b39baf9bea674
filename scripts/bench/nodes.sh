# shellcheck shell=bash
# Sourced after cluster.sh: temporary clusters whose nodes start one by one, and ext4 disks on loop devices.
# The disks need root. Their images are under TMPDIR, which is /dev/shm unless it is set.
# With HOSTS, a function that takes a node's index acts only on that node's host.

export TMPDIR=${TMPDIR:-/dev/shm}
node_pids=()
# By node index, the words that start_node puts before the binary.
node_wrappers=()
declare -A loop_devices=()

# Usage: create_cluster SIZE. Replaces the previous cluster, and starts no node.
create_cluster() {
  local node_index members=() secrets key value
  delete_cluster
  for ((node_index = 0; node_index < $1; node_index++)); do
    members+=(--node "node-$node_index=${hosts[node_index]:-127.0.0.1}:$((BASE_PORT + node_index))")
  done
  "$PLENUM" init --dir "$cluster_directory" "${members[@]}" >/dev/null
  # shellcheck source=/dev/null
  source "$cluster_directory/env"
  secrets=$(sed -n '/^\[cluster\]/,/^$/s/ = / /p' "$cluster_directory/node-0/plenum.toml")
  share_variable secrets
  for ((node_index = 0; node_index < $1; node_index++)); do
    while read -r key value; do set_key "$node_index" "$key" "$value"; done <<<"$secrets"
    set_key "$node_index" witness_directory "'witness'"
    sed -i "s|^listen = '127.0.0.1:|listen = '$listen_host:|" "$cluster_directory/node-$node_index/plenum.toml" # The admin port
  done
}

# Usage: set_key INDEX KEY TOML_VALUE
set_key() { sed -i "s|^$2 = .*|$2 = $3|" "$cluster_directory/node-$1/plenum.toml"; }

# Usage: enable_tls COUNT. Gives the nodes a new certificate, and changes the exported endpoints.
enable_tls() {
  local node_index certificate key names=IP:127.0.0.1
  [[ -n $listen_host ]] || names=$(printf '%s\n' "${hosts[@]}" | sed -E 's/^[0-9.]+$/IP:&/; t; s/^/DNS:/' | paste -s -d ,)
  export AWS_CA_BUNDLE=$work_directory/certificate.pem
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=plenum -addext "subjectAltName=$names" \
    -keyout "$work_directory/key.pem" -out "$AWS_CA_BUNDLE" 2>/dev/null
  certificate=$(<"$AWS_CA_BUNDLE") key=$(<"$work_directory/key.pem")
  share_variable certificate
  share_variable key
  echo "$certificate" >"$AWS_CA_BUNDLE"
  echo "$key" >"$work_directory/key.pem"
  for ((node_index = 0; node_index < $1; node_index++)); do
    set_key "$node_index" tls_certificate_file "'$AWS_CA_BUNDLE'"
    set_key "$node_index" tls_key_file "'$work_directory/key.pem'"
  done
  AWS_ENDPOINT_URL=${AWS_ENDPOINT_URL/http:/https:} PLENUM_ENDPOINTS=${PLENUM_ENDPOINTS//http:/https:}
}

# Usage: set_body_directories INDEX COUNT [COMMAND]... Runs COMMAND with each new directory as its last argument.
# With a COUNT of 0 the one new directory is the data directory, which then holds the bodies too.
set_body_directories() {
  local node_index=$1 count=$2 index list=
  is_local_node "$node_index" || return 0
  shift 2
  for ((index = 0; index < count || index == 0; index++)); do
    mkdir -p "$cluster_directory/node-$node_index/disk-$index"
    "${@:-true}" "$cluster_directory/node-$node_index/disk-$index"
    list+="'disk-$index',"
  done
  if ((count == 0)); then
    set_key "$node_index" data_directory "'disk-0/data'"
  else
    set_key "$node_index" body_directories "[$list]"
  fi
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

# Usage: create_cgroup CONTROLLER [SUFFIX]. Sets cgroup, which needs root. CONTROLLER has its name in cgroup version 1.
create_cgroup() {
  cgroup=/sys/fs/cgroup/plenum-bench-$$${2:-}
  if [[ -d /sys/fs/cgroup/$1 ]]; then
    cgroup=/sys/fs/cgroup/$1$(sed -n "s/^[0-9]*:$1://p" /proc/self/cgroup)/plenum-bench-$$${2:-}
  fi
  mkdir "$cgroup" || exit_with_error "cannot create the cgroup $cgroup; run as root"
}

# Usage: limit_disk DIRECTORY BYTES_PER_SECOND OPERATIONS_PER_SECOND. Limits the cgroup's writes and reads; 0 is no limit.
limit_disk() {
  local device=${loop_devices[$1]}
  if [[ -e $cgroup/io.max ]]; then
    echo "$device wbps=${2/#0/max} riops=${3/#0/max} wiops=${3/#0/max}" >"$cgroup/io.max"
  else
    echo "$device $2" >"$cgroup/blkio.throttle.write_bps_device"
    echo "$device $3" | tee "$cgroup"/blkio.throttle.{read,write}_iops_device >/dev/null
  fi
}

# Usage: limit_memory SIZE, such as 6G. Limits the cgroup, page cache included.
limit_memory() {
  local file=$cgroup/memory.max
  [[ -e $file ]] || file=$cgroup/memory.limit_in_bytes
  echo "$1" >"$file"
}

join_cgroup() { echo "$1" >"$cgroup/cgroup.procs"; }

# Gives nodes that share this machine the thread count that plenum dev would.
divide_cpus() {
  ! has_hosts || return 0
  local node_index share=$((($(taskset -c "$SERVER_CPUS" nproc) - 1) / CLUSTER_SIZE + 1))
  for ((node_index = 0; node_index < CLUSTER_SIZE; node_index++)); do
    node_wrappers[node_index]="env GOMAXPROCS=${GOMAXPROCS:-$((share > 2 ? share : 2))}"
  done
}

start_node() {
  is_local_node "$1" || return 0
  # shellcheck disable=SC2086
  taskset -c "$SERVER_CPUS" ${node_wrappers[$1]:-} "$PLENUM" serve --config "$cluster_directory/node-$1/plenum.toml" \
    >>"$output_directory/node-$1.log" 2>&1 &
  node_pids[$1]=$!
  echo $! >"$cluster_directory/node-$1/pid"
}

kill_node() {
  is_local_node "$1" || return 0
  {
    kill -KILL "${node_pids[$1]}"
    wait "${node_pids[$1]}"
  } 2>/dev/null || true
  unset "node_pids[$1]"
}

# Usage: get_peak_memory_mib INDEX. Another host's node needs continue_on_generator.
get_peak_memory_mib() {
  if is_local_node "$1"; then
    awk '$1 == "VmHWM:" { print int($2 / 1024) }' "/proc/$(<"$cluster_directory/node-$1/pid")/status"
  else
    wait_until fetch_text "peak-memory-$1"
  fi
}

# Usage: evict_files DIRECTORY. Removes their clean pages from the page cache.
evict_files() { find "$1" -type f -size +64k -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true; }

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

# Usage: prepare_nodes OUTPUT_DIRECTORY
prepare_nodes() {
  create_output_directory "$@"
  prepare_work_directory
  trap clean_up EXIT
}

clean_up() {
  delete_cluster
  stop_cluster
  [[ ! -d ${cgroup:-} ]] || rmdir "$cgroup"
  [[ -z ${disk_directory:-} ]] || rm -rf "$disk_directory"
}

# Sets disk_directory to a new directory under DISK_DIRECTORY.
create_disk_directory() { disk_directory=$(mktemp -d -p "${DISK_DIRECTORY:-/var/tmp}"); }

# Usage: calculate FORMAT EXPRESSION
calculate() { awk "BEGIN { printf \"$1\", ($2) }"; }

# Usage: print_total REPORT_FILE. Prints the heading and the total of a report of plenum bench.
print_total() { sed -n '/ operation /p; / total /p' "$1"; }
