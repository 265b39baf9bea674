# shellcheck shell=bash
# Sourced after cluster.sh: runs the lab load while a command starts each phase.
#
#   PHASE_SECONDS  length of each phase (default 10)
#   WARMUP_SECONDS  load before the first phase (default 3)
#   START_TIME     Unix time at which the first phase starts, for faults that are scheduled elsewhere (default: when ready)
#   START_PERIOD   seconds by which START_TIME is postponed, repeatedly, if it is too early (default 1)

readonly PHASE_SECONDS=${PHASE_SECONDS:-10} WARMUP_SECONDS=${WARMUP_SECONDS:-3} CONNECT_SECONDS=5

sleep_until() {
  while ((EPOCHSECONDS < $1)); do
    sleep 0.02
  done
}

# Prints the Unix time at which the warm-up starts.
get_start_time() {
  local earliest_time=$((EPOCHSECONDS + CONNECT_SECONDS)) period=${START_PERIOD:-1}
  local start_time=$((${START_TIME:-0} - WARMUP_SECONDS))
  echo $((start_time >= earliest_time ? start_time : start_time + (earliest_time - start_time + period - 1) / period * period))
}

# Usage: run_timeline NAME TITLE EXCLUDED_NODES [flags of plenum bench]
# PHASES holds LABEL:COMMAND for each phase. Writes NAME.json, NAME.svg, events.txt and phases.txt.
# With HOSTS, every host runs the commands, and it returns only on the generator.
run_timeline() {
  local name=$1 title=$2 selection=(${3:+--exclude "$3"})
  shift 3
  local result_file=$output_directory/$name.json start_time generator_pid phase_index exit_status=0
  "${generator[@]}" --lab --prefill-only "$@"
  rm -f "$result_file"
  start_time=$(get_start_time)
  share_variable start_time
  "${generator[@]}" --lab --skip-prefill --start-at "$start_time" --warmup "${WARMUP_SECONDS}s" \
    --duration "$((${#PHASES[@]} * PHASE_SECONDS))s" --output "$result_file" "$@" &
  generator_pid=$!
  for phase_index in "${!PHASES[@]}"; do
    sleep_until $((start_time + WARMUP_SECONDS + phase_index * PHASE_SECONDS))
    ! is_generator || kill -0 "$generator_pid" 2>/dev/null || exit_with_error "the generator exited before phase $phase_index"
    echo "${EPOCHREALTIME/,/.} ${PHASES[phase_index]%%:*}"
    ${PHASES[phase_index]#*:}
  done >"$output_directory/events.txt"
  continue_on_generator
  wait "$generator_pid" || exit_status=$?

  "$GENERATOR" bench plot "$result_file" "${selection[@]}" --events "$output_directory/events.txt" \
    --operations get,put --title "$title" >"$output_directory/$name.svg"
  for phase_index in "${!PHASES[@]}"; do
    echo "== ${PHASES[phase_index]%%:*}"
    # Only the table: the lines after it describe the whole run.
    "$GENERATOR" bench merge "$result_file" "${selection[@]}" --from $((phase_index * PHASE_SECONDS)) \
      --to $(((phase_index + 1) * PHASE_SECONDS)) | sed -n '/ operation /,/ total /p' || exit_status=$?
  done >"$output_directory/phases.txt"
  cat "$output_directory/phases.txt"
  return "$exit_status"
}

# Usage: summarize_phases NAME [flags of plenum bench merge]. Prints a line for each phase of a finished timeline.
summarize_phases() {
  local phase_index
  for phase_index in "${!PHASES[@]}"; do
    # The status is 1 for a phase without a success too.
    "$GENERATOR" bench merge "$output_directory/$1.json" --json --from $((phase_index * PHASE_SECONDS)) \
      --to $(((phase_index + 1) * PHASE_SECONDS)) "${@:2}" >"$output_directory/phase.json" || true
    echo "phase=${PHASES[phase_index]%%:*} $(summarize_report "$output_directory/phase.json" get)"
  done
}
