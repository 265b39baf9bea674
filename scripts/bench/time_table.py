#!/usr/bin/env python3
"""Prints how each machine spent a period, as a Markdown table, from the output of sample_machine.py.

Usage: time_table.py START END FILE... The times are Unix seconds. Each FILE is gzipped, and its directory names its row.
"""

import gzip
import json
import sys
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
MIN_PROGRAM_CORES = 0.05


def read_period(path: Path, start: float, end: float) -> list[Sample]:
    with gzip.open(path, "rt") as lines:
        samples = [sample for line in lines if line.endswith("\n") and start <= (sample := json.loads(line))["time"] <= end]
    if len(samples) < 2:
        sys.exit(f"{path} has {len(samples)} samples between {start} and {end}, expected at least 2")
    return samples


def sum_increases(samples: list[Sample], group: str, name: str, column: int | None = None) -> float:
    """Returns the increase of one counter. A counter falls, or is absent, when its process ends."""
    values = [sample[group][name] if column is None else sample[group][name][column] for sample in samples if name in sample.get(group, {})]
    return sum(max(0, later - earlier) for earlier, later in zip(values, values[1:]))


def list_names(samples: list[Sample], group: str) -> list[str]:
    return sorted({name for sample in samples for name in sample.get(group, {})})


def describe_machine(samples: list[Sample]) -> dict[str, str]:
    seconds = samples[-1]["time"] - samples[0]["time"]
    cpu = {state: sum_increases(samples, "cpu", state) for state in list_names(samples, "cpu")}
    programs = {name: sum_increases(samples, "processes", name) / seconds for name in list_names(samples, "processes")}

    def format_cpu_share(*states: str) -> str:
        return f"{sum(cpu[state] for state in states) / sum(cpu.values()):.0%}"

    def get_highest_rate(group: str, column: int) -> float:
        """Stacked devices count the same bytes, so this takes the busiest device instead of the sum."""
        return max((sum_increases(samples, group, name, column) for name in list_names(samples, group) if name != "lo"), default=0) / seconds

    return {
        "User": format_cpu_share("user", "nice"),
        "Kernel": format_cpu_share("system", "irq", "softirq"),
        "Idle": format_cpu_share("idle"),
        "I/O wait": format_cpu_share("iowait"),
        "Stolen": format_cpu_share("steal"),
        "A thread waits for a CPU": f"{sum_increases(samples, 'pressure', 'cpu') / seconds:.0%}",
        "Disk busy": f"{get_highest_rate('disks', 2):.0%}",
        "Disk MB/s, read / written": f"{get_highest_rate('disks', 0) / 1e6:.0f} / {get_highest_rate('disks', 1) / 1e6:.0f}",
        "Network MB/s, in / out": f"{get_highest_rate('network', 0) / 1e6:.0f} / {get_highest_rate('network', 1) / 1e6:.0f}",
        "Cores by program": ", ".join(f"{name} {cores:.2f}" for name, cores in programs.items() if cores >= MIN_PROGRAM_CORES),
    }


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    start, end = float(sys.argv[1]), float(sys.argv[2])
    rows = [{"Machine": path.parent.name} | describe_machine(read_period(path, start, end)) for path in map(Path, sys.argv[3:])]
    for cells in [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]:
        print("|", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
