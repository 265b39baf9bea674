#!/usr/bin/env bash
# Usage: cold_table.sh OUTPUT_DIRECTORY...
# Prints the runs of cold.sh as a Markdown table, with the median and the range of each figure.
set -euo pipefail

find "$@" -name figures.json -exec cat {} + | jq --slurp --raw-output '
  def format_row: "| " + join(" | ") + " |";
  def summarize_values: map(values) | sort
    | if .[0] == .[-1] then "\(.[0] // "")" else "\(.[length / 2 | floor]) (\(.[0])-\(.[-1]))" end;
  (map(del(.case, .program, .run)) | add // {} | keys_unsorted) as $names
  | (["case", "program"] + $names | format_row, (map("---") | format_row)),
    (group_by([.case, .program])[] | [.[0].case, .[0].program, ($names[] as $name | map(.[$name]) | summarize_values)]
      | format_row)'
