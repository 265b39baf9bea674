#!/usr/bin/env python3
"""Eight power losses evict the fork of a cluster restore. One restored node then revives the discarded objects.

--control has seven power losses.
"""
import time

from plenum_cluster import Cluster, SetupError, run_test

PATHS = [f"/tiles/{index}" for index in range(20)]


def test(is_control):
    with Cluster(3) as cluster:
        first, second, _ = cluster.nodes
        cluster.start_all()
        cluster.wait_until_healthy()
        first.require("PUT", "/tiles")
        backups = []
        for body in (b"expected", b"discarded"):
            for path in PATHS:
                first.require("PUT", path, body)
                first.require("PUT", f"{path}-{body.decode()}", body)
            time.sleep(3)
            backups.append(first.take_backup())
        cluster.stop_all()
        for node in cluster.nodes:
            node.erase_disks()
        first.copy_from_backup(backups[0])
        cluster.start_all()
        cluster.wait_until_voting()
        first.run_command("acknowledge-loss")
        cluster.wait_until_healthy()

        for _ in range(7 if is_control else 8):
            for node in cluster.nodes:
                node.power_off()
            cluster.start_all()
            cluster.wait_until_healthy()
        if any(second.require("GET", path).body != b"expected" for path in PATHS):
            raise SetupError("the cluster did not return to the first backup")

        first.stop()
        first.copy_from_backup(backups[1])
        first.start()
        time.sleep(10)
        if not first.check_probe("voting"):
            print("advised vouch:", second.run_command("vouch").stdout.strip())
        print("status:", cluster.wait_until_healthy()["headline"])
        replaced_count = sum(second.request("GET", path).body != b"expected" for path in PATHS)
        revived_count = sum(second.request("GET", path + "-discarded").status == 200 for path in PATHS)
        if replaced_count or revived_count:
            return f"restoring one node revived {revived_count} discarded objects and replaced {replaced_count} current ones"


run_test(test)
