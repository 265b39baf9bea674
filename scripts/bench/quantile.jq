# Returns a quantile of a histogram in a report of plenum bench, or 0 if it is empty.
def get_quantile_ms($quantile):
  [.counts // {} | to_entries[] | {bound: (.key | tonumber), count: .value}] | sort_by(.bound)
  | ((map(.count) | add // 0) * $quantile) as $rank
  | first(foreach .[] as $bucket (0; . + $bucket.count; select(. >= $rank) | $bucket.bound), 0) / 1000 | round;
