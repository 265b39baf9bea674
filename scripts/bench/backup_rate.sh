#!/usr/bin/env bash
# Usage: backup_rate.sh OUTPUT_DIRECTORY SIZES KEY_COUNT
# Times a first backup and a restore of a temporary cluster, beside rclone sync and a bare copy of the same bytes. The targets are a directory
# and MinIO. Each step starts without cached files, and ends with a sync of the file system. Prints one line for each target, in MB/s.
# Needs minio and rclone. SIZES is as in plenum bench. cluster.sh lists more environment variables.
#
#   bare_write   the packs, eight at a time, from memory to the target
#   bare_files   the restored tree, by eight processes, from memory to a directory
#   bare_put     plenum bench, which generates the same objects, into the cluster
#   TARGETS      default "directory minio"
#   CLUSTER_SIZE number of nodes (default 3)
#   TMPDIR       parent of the nodes' data, the targets and the restored files (default /var/tmp)
#   IN_MEMORY    if set, the nodes' data is in memory instead, so that the target has its disk to itself
set -euo pipefail
: "${CLUSTER_SIZE:=3}" "${TARGETS:=directory minio}" "${TMPDIR:=/var/tmp}"
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"

readonly sizes=$2 key_count=$3 MINIO_ADDRESS=127.0.0.1:$((BASE_PORT + 300))
client=(taskset -c "$GENERATOR_CPUS")
rclone=("${client[@]}" rclone --config /dev/null --quiet --transfers 64 --checkers 64 --s3-no-head --no-update-modtime --use-server-modtime)

# Usage: define_remote NAME URL
define_remote() {
  export "RCLONE_CONFIG_$1_"{TYPE=s3,PROVIDER=Other,"ENDPOINT=$2","ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID","SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY"}
}

# Usage: measure NAME COMMAND...
measure() {
  sync --file-system "$work_directory"
  evict_files "$work_directory"
  local started=$EPOCHREALTIME
  "${@:2}" >>"$output_directory/steps.log" 2>&1 || exit_with_error "$1 failed: $(tail -n 3 "$output_directory/steps.log")"
  sync --file-system "$work_directory"
  printf ' %s=%s' "$1" "$(calculate %.0f "$total_bytes / ($EPOCHREALTIME - $started) / 1e6")"
}

# Usage: copy_tree SOURCE DESTINATION FILES_PER_PROCESS
copy_tree() {
  mkdir -p "$2"
  (cd "$1" && find . -type d -exec mkdir -p "$2/{}" \; && find . -type f -print0 |
    "${client[@]}" xargs --null --max-procs 8 --max-args "$3" cp --parents --target-directory "$2")
}

put_objects() { "${generator[@]}" --bucket "$1" --sizes "$sizes" --keys "$key_count" --connections 64 --prefill-only; }

# Gives the next upload an empty cluster.
replace_cluster() {
  create_cluster "$CLUSTER_SIZE"
  start_nodes "$CLUSTER_SIZE"
  define_remote PLENUM "$AWS_ENDPOINT_URL"
}

prepare_nodes "$@"
memory_directory=$(mktemp -d -p /dev/shm)
[[ -z ${IN_MEMORY:-} ]] || cluster_directory=$memory_directory/cluster
trap 'clean_up; rm -rf "$memory_directory"' EXIT
replace_cluster
define_remote MINIO "http://$MINIO_ADDRESS"
export PLENUM_TARGET_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID PLENUM_TARGET_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY AWS_EC2_METADATA_DISABLED=true
unset AWS_CA_BUNDLE
if [[ $TARGETS == *minio* ]]; then
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
    taskset -c "$SERVER_CPUS" minio server --quiet --address "$MINIO_ADDRESS" --certs-dir "$work_directory/certs" "$work_directory/minio" >"$output_directory/minio.log" 2>&1 &
  wait_until curl --silent --fail "http://$MINIO_ADDRESS/minio/health/ready"
fi

for target in $TARGETS; do
  put_objects tiles >>"$output_directory/steps.log" 2>&1
  total_bytes=$("${rclone[@]}" size --json plenum:tiles | jq .bytes)
  "$PLENUM" backup init --config "$cluster_directory/node-0/plenum.toml" --dir "$work_directory/follower" >/dev/null
  root=$work_directory/target location=$work_directory/target/backup
  mkdir -p "$root"
  if [[ $target == minio ]]; then
    root=minio:vault location=s3://vault/backup
    "${rclone[@]}" mkdir "$root"
  fi
  backup=("${client[@]}" "$PLENUM" backup --target-endpoint "http://$MINIO_ADDRESS")
  restore=("${backup[@]}" restore --from "$location" --work-dir "$work_directory")
  printf 'sizes=%s objects=%s target=%s' "$sizes" "$key_count" "$target"

  measure backup "${backup[@]}" run --once --config "$work_directory/follower/backup.toml" --to "$location"
  "${rclone[@]}" copy "$root/backup/packs" "$memory_directory/packs"
  if [[ $target == minio ]]; then
    measure bare_write "${rclone[@]}" --transfers 8 --s3-no-check-bucket copy "$memory_directory/packs" "$root/bare"
  else
    measure bare_write copy_tree "$memory_directory/packs" "$root/bare" 1
  fi
  "${rclone[@]}" purge "$root/bare"
  rm -r "$memory_directory/packs"
  measure rclone_backup "${rclone[@]}" --s3-no-check-bucket sync plenum:tiles "$root/rclone"

  measure restore_files "${restore[@]}" --to-dir "$work_directory/files"
  mv "$work_directory/files" "$memory_directory/"
  measure bare_files copy_tree "$memory_directory/files" "$work_directory/files" 500
  rm -r "$memory_directory/files" "$work_directory/files"

  replace_cluster
  measure restore "${restore[@]}" --endpoint "$AWS_ENDPOINT_URL"
  replace_cluster
  PLENUM_ENDPOINTS=$AWS_ENDPOINT_URL measure bare_put put_objects tiles
  replace_cluster
  "${rclone[@]}" mkdir plenum:tiles
  measure rclone_restore "${rclone[@]}" --s3-no-check-bucket sync "$root/rclone" plenum:tiles
  echo
  replace_cluster
  rm -rf "$work_directory/follower" "$work_directory/target"
done
