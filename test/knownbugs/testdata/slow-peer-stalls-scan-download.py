#!/usr/bin/env python3
"""A node that lacks a large object serves it at the rate of one slow peer, although a fast peer has it too.

--control kills the slow peer instead.
"""
import os

from cluster_library import IS_CONTROL, require_status, run_test

OBJECT_SIZE, RANGE_SIZE, LINK_RATE, MAX_SECONDS = 64 << 20, 12 << 20, 1_000_000, 5


def measure_downloads(cluster):
    body, durations = os.urandom(OBJECT_SIZE), []
    cluster.stop_nodes(2)
    require_status(cluster.send_request(0, "PUT", "/tiles/scan", body=body), 200)
    # This limit keeps node 2 without its own copy, also in the control.
    with open(cluster.get_path(2, "plenum.toml"), "a") as file:
        file.write("[repair]\nmax_bytes_per_second = '200KiB'\nmin_bytes_per_second = '100KiB'\n")
    cluster.link_rates[0, 1] = cluster.link_rates[0, 2] = LINK_RATE
    if IS_CONTROL:
        cluster.stop_nodes(0)
    cluster.start_nodes(2)
    cluster.wait_for_voters(2)
    while len(durations) < 8 and sum(durations) < 25:
        response = require_status(cluster.send_request(2, "GET", "/tiles/scan", headers={"range": f"bytes=0-{RANGE_SIZE - 1}"}), 206)
        if response.body != body[:RANGE_SIZE]:
            return True, "the range has other bytes"
        durations.append(round(response.seconds, 2))
    return max(durations) > MAX_SECONDS, f"seconds for each GET of {RANGE_SIZE >> 20} MiB: {durations}; the limit is {MAX_SECONDS}"


run_test(measure_downloads, 3, uses_proxies=True)
