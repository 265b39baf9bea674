#!/usr/bin/env python3
"""curl must report the 403 of an HTTP/2 PUT that is refused before its body. --control uses HTTP/1.1."""
import collections
import subprocess

from access_lib import BASE_PORT, IS_CONTROL, Cluster, require_status, run_check

REQUEST_COUNT, BODY_BYTES = 30, 8 << 20


def check_refusals():
    with Cluster(1, has_tls=True) as cluster:
        require_status(cluster.send_s3(cluster.root, "PUT", "/tiles"), 200)
        path = f"{cluster.directory}/tile"
        with open(path, "wb") as file:
            file.truncate(BODY_BYTES)
        command = ["/usr/bin/curl", "--silent", "--noproxy", "*", "--cacert", f"{cluster.directory}/node.crt", "--max-time", "30",
                   "--http1.1" if IS_CONTROL else "--http2", "--output", "/dev/null", "--write-out", "%{http_code}", "--upload-file", path,
                   f"https://127.0.0.1:{BASE_PORT}/tiles/tile"]
        statuses = collections.Counter(subprocess.run(command, capture_output=True, text=True).stdout for _ in range(REQUEST_COUNT))
        return statuses["403"] < REQUEST_COUNT, f"statuses that curl reported: {dict(statuses)}"


run_check(check_refusals)
