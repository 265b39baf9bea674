#!/usr/bin/env python3
"""With three of seven nodes dead, one reboot stops the cluster until an operator acts. --control restarts only the process."""
import os
import time

from plenum_cluster import Cluster, run_test

TIMEOUT_SECONDS = 40


def test(is_control):
    with Cluster(int(os.environ.get("NODE_COUNT", 7))) as cluster:
        nodes = cluster.nodes
        cluster.start_all()
        cluster.wait_until_healthy()
        nodes[0].require("PUT", "/tiles")
        for node in nodes[len(nodes) // 2 + 1:]:
            node.power_off()
        nodes[0].require("PUT", "/tiles/key", b"tile")
        time.sleep(5)
        nodes[1].stop()
        if not is_control:
            nodes[1].power_off()
        nodes[1].start()
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            if nodes[0].request("GET", "/tiles/key").status == 200:
                return None
            time.sleep(0.5)
        print("status:", nodes[0].get_status()["headline"])
        print("vouch:", nodes[0].run_command("vouch").stdout.strip())
        nodes[1].wait_until_voting()
        nodes[1].require("GET", "/tiles/key")
        return f"a reachable majority with intact disks refused every GET for {TIMEOUT_SECONDS} s, until `plenum vouch`"


run_test(test)
