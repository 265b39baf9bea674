#!/usr/bin/env python3
"""One of three nodes is restored from a backup, and no running peer has seen its later checkpoint.

Default: the other holder is powered off, and `plenum vouch` accepts the old disk.
--unmounted: no vouch. The other holder runs without its body disk, and discards its intact copies.
--one-way, with either: the writes last for 20 s and are 10 s old, but only the restored node could open peer connections.
--control lets the peers see the checkpoint first.
"""
import os
import signal
import sys
import time

from plenum_cluster import Cluster, run_test, wait_until

OBJECT_COUNT = 20
BODY = b"t" * 20000


def count_statuses(node):
    statuses = [node.request("GET", f"/tiles/{index}").status for index in range(OBJECT_COUNT)]
    return {status: statuses.count(status) for status in set(statuses)}


def test(is_control):
    with Cluster(3, body_disk_count=1) as cluster:
        holder, restored, outdated = cluster.nodes
        is_unmounted = "--unmounted" in sys.argv
        cluster.start_all()
        cluster.wait_until_healthy()
        holder.require("PUT", "/tiles")
        time.sleep(5)
        outdated.power_off()
        is_one_way = "--one-way" in sys.argv
        address = holder.get_setting(restored.name)
        if is_one_way and not is_control:
            holder.stop()
            holder.set_setting(restored.name, f"127.0.0.1:{cluster.base_port + 150}")
            holder.start()
            wait_until(holder.get_status, "a status")
            holder.set_setting(restored.name, address)
            time.sleep(2)
            restored.wait_until_voting()
        # The copy of a paused, idle node is equivalent to a file system snapshot.
        restored.process.send_signal(signal.SIGSTOP)
        backup = restored.copy_to_backup()
        restored.process.send_signal(signal.SIGCONT)
        time.sleep(5)
        for index in range(OBJECT_COUNT):
            restored.require("PUT", f"/tiles/{index}", BODY)
            time.sleep(1 if is_one_way else 0)
        time.sleep(10 if is_one_way else 0)
        if is_control:
            time.sleep(5)
            if not is_unmounted:
                outdated.start()
                outdated.wait_until_voting()
        for node in cluster.nodes:
            node.power_off()
        restored.copy_from_backup(backup)

        if not is_unmounted:
            restored.start()
            outdated.start()
            time.sleep(3)
            result = outdated.run_command("vouch")
            print("vouch:", result.returncode, result.stdout.strip())
            time.sleep(2)
            counts = count_statuses(outdated)
            print("GET statuses:", counts, "status:", outdated.get_status()["safety"])
            return f"{counts[404]} of {OBJECT_COUNT} acknowledged objects get 404" if 404 in counts else None

        body_directory = holder.body_root + "/disk-0"
        os.rename(body_directory, holder.directory + "/unmounted")
        holder.set_body_disks(["disk-0", "disk-1"])
        cluster.start_all()
        cluster.wait_until_voting()
        time.sleep(15)
        holder.stop()
        os.rename(holder.directory + "/unmounted", body_directory)
        holder.start()
        status = cluster.wait_until_healthy()
        counts = count_statuses(holder)
        print("GET statuses after the body disk is back:", counts, "status:", status["headline"], status["safety"])
        return f"{counts[404]} of {OBJECT_COUNT} acknowledged objects are lost on all nodes" if 404 in counts else None


run_test(test)
