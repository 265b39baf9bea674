#!/usr/bin/env python3
"""The status allows one more failure while only one node has the scans, because damage marks do not count as lost bodies.

Two of three nodes start with old copies of their body disks. With --behind one does, and another has missed the uploads.
--control uses new, empty body disks instead of old copies.
"""
import os
import shutil
import sys
import time

from plenum_cluster import Cluster, run_test

SCAN_COUNT, SCAN_BYTES = 8, 12 << 20


def test(is_control):
    with Cluster(3, body_disk_count=1) as cluster:
        damaged, holder, outdated = cluster.nodes
        for node in cluster.nodes:
            # At this rate the repair takes as long as that of 96 GiB at 1 GiB/s.
            node.set_setting("min_bytes_per_second", "1MiB", "repair")
            node.set_setting("max_bytes_per_second", "1MiB", "repair")
        cluster.start_all()
        cluster.wait_until_healthy()
        holder.require("PUT", "/scans")
        backups = {damaged: damaged.take_backup()}
        if "--behind" in sys.argv:
            outdated.stop()
        else:
            backups[outdated] = outdated.take_backup()
        for index in range(SCAN_COUNT):
            holder.require("PUT", f"/scans/{index}", bytes([index]) * SCAN_BYTES)

        if outdated.process:
            cluster.wait_until_healthy(timeout=200)
        for node, backup in backups.items():
            node.stop()
            shutil.rmtree(node.body_root)
            if is_control:
                os.makedirs(node.body_root + "/disk-0")
                open(node.body_root + "/disk-0/NEW-DISK", "w").close()
            else:
                shutil.copytree(backup + "/bodies", node.body_root)
        cluster.start_all()
        cluster.wait_until_voting()
        time.sleep(15)
        status = holder.get_status()
        print("status:", status["headline"], "|", status["safety"], "|", status["tolerance"])
        for condition in status["conditions"]:
            print("  ", condition["code"] + ":", condition["summary"], condition["action"])
        if status["failure_tolerance"] < 1 or "Do not erase" in status["safety"]:
            return None

        holder.stop()
        statuses = [damaged.request("GET", f"/scans/{index}").status for index in range(SCAN_COUNT)]
        print("GET statuses with one node stopped:", statuses)
        holder.erase_disks()
        holder.start()
        cluster.wait_until_voting()
        time.sleep(5)
        statuses = [damaged.request("GET", f"/scans/{index}").status for index in range(SCAN_COUNT)]
        status = holder.get_status()
        print("GET statuses after the replacement of its data disk:", statuses)
        print("status:", status["headline"], "|", status["safety"], "|", status["tolerance"])
        if set(statuses) != {200}:
            return f"{SCAN_COUNT - statuses.count(200)} of {SCAN_COUNT} scans are lost after a failure that the status allowed"


run_test(test)
