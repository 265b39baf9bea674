#!/usr/bin/env python3
"""One peer with a slow uplink limits a returning node's whole catch-up, although the other peers are fast and idle.

The last node misses OBJECT_COUNT objects, and restarts (WIPE=1: with an empty disk) while node 0 sends at LINK_RATE bytes/s.
--control kills node 0 instead, so the catch-up uses the other peers.
"""
import json
import os
import shutil
import time
import urllib.request

from cluster_library import IS_CONTROL, require_status, run_test, wait_until

NODE_COUNT, LINK_RATE, TIMEOUT = (int(os.environ.get(*pair)) for pair in [("NODE_COUNT", 7), ("LINK_RATE", 1_000_000), ("TIMEOUT", 40)])
OBJECT_COUNT, OBJECT_SIZE = int(os.environ.get("OBJECT_COUNT", 1)), int(os.environ.get("OBJECT_SIZE", 64 << 20))
RETURNING = NODE_COUNT - 1


def get_node_statuses(cluster):
    with urllib.request.urlopen(f"http://127.0.0.1:{cluster.base_port + 21}/v1/status") as response:
        return json.load(response)["nodes"]


def measure_catch_up(cluster):
    cluster.link_rates.clear()
    cluster.stop_nodes(RETURNING)
    wait_until(lambda: cluster.send_request(0, "HEAD", "/tiles").status == 200, 10, "node 0 has a majority")
    body = os.urandom(OBJECT_SIZE)
    for index in range(OBJECT_COUNT):
        require_status(cluster.send_request(0, "PUT", f"/tiles/object-{index}", body=body, timeout=120), 200)
    if os.environ.get("WIPE"):
        shutil.rmtree(cluster.get_path(RETURNING, "data"))
    for peer in range(1, NODE_COUNT):
        cluster.link_rates[0, peer] = LINK_RATE
    if IS_CONTROL:
        cluster.stop_nodes(0)
    cluster.start_nodes(RETURNING)
    start = time.monotonic()
    while time.monotonic() - start < TIMEOUT:
        time.sleep(0.5)
        nodes = get_node_statuses(cluster)
        if nodes[RETURNING]["state"] == "voting" and nodes[RETURNING]["digest"] == nodes[1]["digest"]:
            return False, f"the node had all {OBJECT_COUNT * OBJECT_SIZE >> 20} MiB after {time.monotonic() - start:.1f} s"
    print("bytes from each peer:", {peer["name"]: peer["bytes_exchanged"] for peer in nodes[RETURNING]["repair"]["peers"]})
    return True, f"the node has not copied {OBJECT_COUNT * OBJECT_SIZE >> 20} MiB within {TIMEOUT} s; the documented floor is 32 MiB/s"


def repeat_catch_up(cluster):
    """Repeats the measurement, because node 0 is not the first donor if its first status reply is late."""
    for _ in range(1 if IS_CONTROL else 3):
        has_bug, summary = measure_catch_up(cluster)
        if has_bug:
            break
    return has_bug, summary


run_test(repeat_catch_up, NODE_COUNT, uses_proxies=True)
