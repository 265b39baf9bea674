#!/usr/bin/env bash
# Usage: gateway_faults.sh OUTPUT_DIRECTORY
# Measures the highest rate of a mix of real tiles through a gateway, and then runs the node faults of ../failover.sh at half
# of it, beside slow downloads. The gateway shares SERVER_CPUS with the nodes. Needs root, nft, curl and jq.
#
#   KEY_COUNT   default 2000
set -euo pipefail
source "$(dirname "$0")/cluster.sh"
source "$(dirname "$0")/nodes.sh"
create_output_directory "$@"

readonly LAB_RATE=44000
flags=(--sizes lab --keys "${KEY_COUNT:-2000}" --skew 0.99
  --mix "get=34,get-new=1,range=2,head=2,not-found=1,list-one=1,overwrite=2,put=1,delete=1")
export SERVER_CPUS GENERATOR_CPUS GATEWAY_CPUS=$SERVER_CPUS SLOW_CLIENTS=1 BENCH_FLAGS="${flags[*]}"

FRONT_ENDS=gateway ROUND_COUNT=1 "$(dirname "$0")/gateway.sh" "$output_directory" "${flags[@]}" >/dev/null
maximum_rate=$(get_figure "$output_directory/gateway-1.json" total rate)
SCALE=$(calculate %.3f "$maximum_rate / 2 / $LAB_RATE")
export SCALE
echo "maximum_rate=$maximum_rate scale=$SCALE"

exit_status=0
# Each group gets a new cluster, which bounds the memory for the written tiles.
for scenarios in "healthy kill pause" "host_loss cut_off" "three_faults restart"; do
  SCENARIOS=$scenarios "$(dirname "$0")/../failover.sh" "$output_directory/${scenarios%% *}" || exit_status=1
done
exit "$exit_status"
