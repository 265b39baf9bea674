#!/usr/bin/env python3
"""After a vouch for old disks, GETs write deleted objects back to the returning current disk, which keeps them for good.

--control sends no GET while the current node returns. --reboot also removes that node's witness. --seven uses 7 nodes.
--lagging reboots all nodes and reads only before that return, but one snapshot is of a node that had missed the PUTs.
"""
import signal
import sys
import threading
import time

from plenum_cluster import Cluster, run_test

PATHS = [f"/tiles/{index}" for index in range(100)]
NODE_COUNT = 7 if "--seven" in sys.argv else 3


def read_objects(node, offset, is_done):
    while not is_done.is_set():
        node.request("GET", PATHS[offset % len(PATHS)])
        offset += 1
        time.sleep(0.01)


def test(is_control):
    with Cluster(NODE_COUNT) as cluster:
        current, restored = cluster.nodes[:NODE_COUNT // 2], cluster.nodes[NODE_COUNT // 2:]
        cluster.start_all()
        cluster.wait_until_healthy()
        current[0].require("PUT", "/tiles")
        is_lagging = "--lagging" in sys.argv
        if is_lagging and not is_control:
            restored[-1].stop()
        for path in PATHS + ["/tiles/overwritten"]:
            current[0].require("PUT", path, b"tile")
        time.sleep(3)
        cluster.stop_all()
        backups = [node.copy_to_backup() for node in restored]
        cluster.start_all()
        cluster.wait_until_healthy()
        for path in PATHS:
            current[0].require("DELETE", path)
        current[0].require("PUT", "/tiles/overwritten", b"new")
        time.sleep(1)
        cluster.wait_for_purge()

        for node in cluster.nodes:
            node.power_off() if node in restored or is_lagging or "--reboot" in sys.argv else node.stop(signal.SIGKILL)
        for node, backup in zip(restored, backups):
            node.copy_from_backup(backup)
            node.start()
        time.sleep(3)
        print("vouch:", restored[0].run_command("vouch").stdout.strip())
        for node in restored:
            node.wait_until_voting()
        restored[0].require("PUT", "/tiles/after-vouch", b"after")
        for path in PATHS + ["/tiles/overwritten"] if is_lagging else []:
            restored[0].require("GET", path)

        is_done = threading.Event()
        for node in [] if is_control or is_lagging else cluster.nodes:
            threading.Thread(target=read_objects, args=(node, 33 * node.index, is_done), daemon=True).start()
        cluster.start_all()
        time.sleep(10)
        is_done.set()
        status = current[0].get_status()
        print("status:", status["headline"], [node["object_count"] for node in status["nodes"]])
        if any("plenum vouch" in condition["action"] for condition in status["conditions"]):
            print("advised vouch:", current[0].run_command("vouch").stdout.strip())
        cluster.wait_until_voting()
        current[0].run_command("acknowledge-loss")
        status = cluster.wait_until_healthy()
        print("status:", status["headline"], [node["object_count"] for node in status["nodes"]])
        if current[0].request("GET", "/tiles/after-vouch").status == 404:
            return "the write after the first vouch is lost"
        revived_count = sum(current[0].request("GET", path).status == 200 for path in PATHS)
        if current[0].request("GET", "/tiles/overwritten").body != b"new":
            return f"an acknowledged overwrite is lost, and {revived_count} of {len(PATHS)} deleted objects get 200"
        if revived_count:
            return f"{revived_count} of {len(PATHS)} deleted objects get 200 although a current disk is back"


run_test(test)
