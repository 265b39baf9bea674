#!/usr/bin/env python3
"""Every disk is restored from a backup, a minority of the witnesses remembers the later state, and no loss is reported.

--empty empties the disks instead. --control reboots no host. NODE_COUNT selects the cluster size.
"""
import os
import sys
import time

from plenum_cluster import Cluster, run_test, wait_until

OBJECT_COUNT = 20


def test(is_control):
    with Cluster(int(os.environ.get("NODE_COUNT", 7))) as cluster:
        nodes = cluster.nodes
        cluster.start_all()
        cluster.wait_until_healthy()
        nodes[0].require("PUT", "/tiles")
        cluster.stop_all()
        backups = [node.copy_to_backup() for node in nodes]
        cluster.start_all()
        cluster.wait_until_healthy()
        for index in range(OBJECT_COUNT):
            nodes[0].require("PUT", f"/tiles/{index}", b"tile")
            time.sleep(0.5)
        time.sleep(5)

        cluster.stop_all()
        for node, backup in zip(nodes, backups):
            if "--empty" in sys.argv:
                node.erase_disks()
            else:
                node.copy_from_backup(backup)
            if not is_control and node.index <= len(nodes) // 2:
                node.power_off()
        nodes[-1].start()
        print("reason of", nodes[-1].name + ":", wait_until(nodes[-1].get_status, "a status")["nodes"][-1]["reason"])
        cluster.start_all()
        cluster.wait_until_voting()
        time.sleep(10)
        lost_count = sum(nodes[0].request("GET", f"/tiles/{index}").status == 404 for index in range(OBJECT_COUNT))
        statuses = [node.get_status() for node in nodes]
        print("status:", {(status["headline"], status["safety"]) for status in statuses})
        codes = {condition["code"] for status in statuses for condition in status["conditions"]}
        if lost_count and "possible_data_loss" not in codes:
            return f"{lost_count} of {OBJECT_COUNT} acknowledged objects are lost, and no node reports possible_data_loss"


run_test(test)
