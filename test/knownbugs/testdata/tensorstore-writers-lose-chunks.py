#!/usr/bin/env python3
"""Two TensorStore writers change different chunks of one shard, and an acknowledged chunk is lost.

Each shard starts with chunk 0 only. Writer 0 sets chunk 0 to the fill value while writer 1 stores chunk 1.
With --control, writer 0 writes another value. PLENUM_TENSORSTORE_PYTHON names a Python with TensorStore (default python).
"""
import os
import subprocess

from s3_cluster import Cluster, run_script

SHARD_COUNT = 300
WRITER_PROGRAM = """
import sys, threading, numpy, tensorstore
from concurrent.futures import ThreadPoolExecutor
shard_count, first_value, endpoints = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:]

def open_array(index, **options):
    return tensorstore.open({
        "driver": "zarr3",
        "kvstore": {"driver": "s3", "bucket": "tiles", "path": "mask.zarr/", "endpoint": endpoints[index],
                    "aws_region": "us-east-1", "aws_credentials": {"type": "environment"}},
        "metadata": {"shape": [shard_count, 2, 64], "data_type": "uint16", "fill_value": 0,
                     "chunk_grid": {"name": "regular", "configuration": {"chunk_shape": [1, 2, 64]}},
                     "codecs": [{"name": "sharding_indexed", "configuration": {"chunk_shape": [1, 1, 64]}}]},
    }, **options).result()

def write_chunks(index, value):
    array = open_array(index)
    for shard in range(shard_count):
        barrier.wait(30)
        array[shard, index].write(numpy.full(64, value, "uint16")).result()

open_array(0, create=True)[:, 0].write(numpy.uint16(5)).result()
barrier = threading.Barrier(2)
with ThreadPoolExecutor(2) as executor:
    list(executor.map(write_chunks, (0, 1), (first_value, 7)))
print(int((open_array(2)[:, 1, 0].read().result() != 7).sum()))
"""


def check_chunks(is_control):
    with Cluster(3) as cluster:
        cluster.require_success(0, "PUT", "/tiles")
        command = [os.environ.get("PLENUM_TENSORSTORE_PYTHON", "python"), "-c", WRITER_PROGRAM, str(SHARD_COUNT),
                   "6" if is_control else "0", *map(cluster.get_endpoint, range(3))]
        lost_count = int(subprocess.run(command, env=cluster.get_environment(0), check=True, stdout=subprocess.PIPE, timeout=100).stdout)
    return lost_count and f"{lost_count} of {SHARD_COUNT} acknowledged chunks of writer 1 read back as the fill value"


run_script(check_chunks)
