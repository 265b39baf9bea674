#!/usr/bin/env python3
"""With s3.region other than us-east-1, a CreateBucket that gets 409 can re-create a concurrently deleted bucket.

No fault is injected. --control lets the CreateBucket finish before the DeleteBucket starts.
"""
import collections
import concurrent.futures
import random
import time

from cluster_library import IS_CONTROL, require_status, run_test

BUCKET_COUNT = 300


def race_bucket_requests(cluster):
    counts, delete_seconds = collections.Counter(), 0.005
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        for index in range(BUCKET_COUNT):
            path = f"/bucket-{index}"
            require_status(cluster.send_request(0, "PUT", path), 200)
            if IS_CONTROL:
                creation = cluster.send_request(1, "PUT", path)
            deletion = pool.submit(cluster.send_request, 0, "DELETE", path)
            if not IS_CONTROL:
                time.sleep(random.uniform(0, delete_seconds))
                creation = cluster.send_request(1, "PUT", path)
            delete_seconds = deletion.result().seconds
            counts[deletion.result().status, creation.status, cluster.send_request(2, "HEAD", path).status] += 1
    return counts[204, 409, 200] > 0, (f"{counts[204, 409, 200]} of {BUCKET_COUNT} deleted buckets exist although their CreateBucket got 409; "
                                       f"counts by the statuses of (DeleteBucket, CreateBucket, later HeadBucket): {dict(counts)}")


run_test(race_bucket_requests, 3, region="eu-west-2")
