#!/usr/bin/env python3
"""Prints one JSON line of this machine's counters every second, for time_table.py.

Usage: sample_machine.py [METRICS_URL]. With the URL of a node's /metrics, every fifth line has its series too.
"""

import json
import sys
import time
import urllib.request
from collections import Counter
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
SECTOR_BYTES = 512
METRICS_INTERVAL = 5


def read_cpu_seconds() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks)}


def read_pressure_seconds() -> dict[str, float]:
    """Returns the time for which some thread has waited for each resource."""
    return {path.name: int(path.read_text().split()[4].removeprefix("total=")) / 1e6 for path in Path("/proc/pressure").iterdir()}


def read_network_bytes() -> dict[str, list[int]]:
    """Returns the received and sent bytes of each interface."""
    rows = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    return {row[0]: [int(row[1]), int(row[9])] for row in rows}


def read_disk_counters() -> dict[str, list[float]]:
    """Returns the read bytes, written bytes and busy seconds of each disk that has been used."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return {row[2]: [int(row[5]) * SECTOR_BYTES, int(row[9]) * SECTOR_BYTES, int(row[12]) / 1e3] for row in rows if int(row[12]) > 0}


def read_process_seconds() -> dict[str, float]:
    """Returns the CPU time of the running processes by program. Each subcommand of plenum counts as a program."""
    seconds: Counter[str] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            arguments = (directory / "cmdline").read_text().split("\0")
        except OSError:
            continue  # The process has ended.
        name = Path(arguments[0]).name or "kernel"
        if name.startswith("plenum"):
            name = f"plenum {arguments[1]}"
        seconds[name] += (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return {name: value for name, value in seconds.items() if value >= 1}


def read_metrics(url: str) -> dict[str, float]:
    """Returns the series that are not zero, or none while the node is down."""
    try:
        with urllib.request.urlopen(url, timeout=1) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    series = (line.rpartition(" ") for line in lines if not line.startswith("#"))
    return {name.removeprefix("plenum_"): float(value) for name, _, value in series if value != "0"}


def main() -> None:
    while True:
        time.sleep(1 - time.time() % 1)
        now = time.time()
        sample = {
            "time": now,
            "cpu": read_cpu_seconds(),
            "pressure": read_pressure_seconds(),
            "network": read_network_bytes(),
            "disks": read_disk_counters(),
            "processes": read_process_seconds(),
        }
        if len(sys.argv) > 1 and int(now) % METRICS_INTERVAL == 0:
            sample["metrics"] = read_metrics(sys.argv[1])
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
