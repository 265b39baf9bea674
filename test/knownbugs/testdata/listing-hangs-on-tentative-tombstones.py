#!/usr/bin/env python3
"""A listing through a connected, caught-up majority reproposes every missed tombstone before it answers.

A minority is killed during a mass delete. One other node stops, and the minority restarts.
--control restarts the minority, and waits for its catch-up, before the other node stops.
"""
import base64
import concurrent.futures
import hashlib
import json
import os
import time
import urllib.request

from cluster_library import IS_CONTROL, get_elements, require_status, run_test, wait_until

NODE_COUNT = int(os.environ.get("NODE_COUNT", 7))
BATCH_COUNT, LIST_TIMEOUT = int(os.environ.get("BATCH_COUNT", 150)), 60
MAJORITY = NODE_COUNT // 2 + 1


def delete_batch(cluster, batch):
    keys = "".join(f"<Object><Key>run-1/{batch:04}/{index:04}</Key></Object>" for index in range(1000))
    body = f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode()
    headers = {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    require_status(cluster.send_request(batch % MAJORITY, "POST", "/tiles", {"delete": ""}, body, headers), 200)


def have_equal_digests(cluster, expected_count):
    with urllib.request.urlopen(f"http://127.0.0.1:{cluster.base_port + 21}/v1/status") as response:
        digests = [node["digest"] for node in json.load(response)["nodes"] if node["state"] == "voting"]
    return len(digests) == expected_count and len(set(digests)) == 1


def list_after_outage(cluster):
    minority = range(MAJORITY, NODE_COUNT)
    require_status(cluster.send_request(0, "PUT", "/tiles/run-2/tile", body=b"content"), 200)
    cluster.stop_nodes(*minority)
    start = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda batch: delete_batch(cluster, batch), range(BATCH_COUNT)))
    print(f"deleted {BATCH_COUNT * 1000} keys in {time.monotonic() - start:.1f} s")
    if not IS_CONTROL:
        cluster.stop_nodes(0)
    cluster.start_nodes(*minority)
    cluster.wait_for_voters(*cluster.processes)
    wait_until(lambda: have_equal_digests(cluster, len(cluster.processes)), 90, "equal digests")
    if IS_CONTROL:
        cluster.stop_nodes(0)
    time.sleep(10)
    response = cluster.send_request(1, "GET", "/tiles", {"list-type": "2", "delimiter": "/"}, timeout=LIST_TIMEOUT)
    return response.status != 200 or response.seconds > 10, (
        f"with {NODE_COUNT - 1} of {NODE_COUNT} nodes voting with equal digests, listing a bucket with one object "
        f"gave status {response.status} {get_elements(response, 'Prefix')} after {response.seconds:.2f} s (0 is the client's timeout)")


run_test(list_after_outage, NODE_COUNT)
