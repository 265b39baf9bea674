# Computes the figures of one run of cold_run.sh from the report of plenum bench.
def get_row($operation): first(.summary[] | select(.operation == $operation)) // {};
def count_errors: [.errors[]?] | add // 0;
def sum_columns: split("\n") | map(select(. != "") | split(" ") | map(tonumber)) | transpose | map(add);
def divide_by($divisor): if . != null and $divisor > 0 then . / $divisor else null end;
def round_figure: if . >= 100 then round elif . >= 10 then (. * 10 | round) / 10 else (. * 100 | round) / 100 end;

.seconds as $seconds
| ($after | sum_columns) as $totals
| ([$totals, ($before | sum_columns)] | transpose | map((.[0] - .[1]) / $seconds))
  as [$read, $written, $operations, $busy, $idle, $_, $scrubbed]
| get_row("get") as $get
| $queue[0] as {$shared, $local}
| {
  $case, $program, $run, offered_gets: $shared.rate, served_gets: $get.rate, served_mbps: $get.megabytes_per_second,
  failed_gets: ($get | count_errors), p50_ms: $get.p50_ms, p99_ms: $get.p99_ms, p999_ms: $get.p999_ms,
  queue_p99_ms: $shared.p99_ms, local_queue_p99_ms: $local.p99_ms, p99_ratio: ($get.p99_ms | divide_by($shared.p99_ms)),
  read_per_served: (($read - $scrubbed) / 1e6 | divide_by($get.megabytes_per_second)),
  scrub_mbps: ($scrubbed / 1e6),
  disk_read_mbps: ($read / 1e6), disk_write_mbps: ($written / 1e6), disk_iops: $operations,
  cpu_percent: (100 * $busy | divide_by($busy + $idle)), oom_kills: $totals[5], wrong_answers: .wrong_answer_count,
}
+ (get_row("put") | if .count then {
  served_puts: .rate, failed_puts: count_errors, put_p50_ms: .p50_ms, put_p99_ms: .p99_ms,
} else {} end)
+ (if $fault == "none" then {} else $halves | map(get_row("get")) | {
  healthy_p99_ms: .[0].p99_ms, fault_p99_ms: .[1].p99_ms,
  healthy_worst_second_ms: .[0].worst_second_p99_ms, fault_worst_second_ms: .[1].worst_second_p99_ms,
} end)
| with_entries(select(.value != null) | .value |= ((numbers | round_figure) // .))
