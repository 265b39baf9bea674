"""Erases the only chunk of each shard while a second writer stores another, and prints how many of those were lost.

The arguments are the shard count, the age in seconds of the shards before the races, and three endpoints.
"""

import os
import sys
import time

import tensorstore

SHARD_COUNT, SHARD_AGE_SECONDS, ENDPOINTS = int(sys.argv[1]), float(sys.argv[2]), sys.argv[3:]


def open_array(endpoint: str) -> tensorstore.TensorStore:
    kvstore = {
        "driver": "s3",
        "bucket": "tiles",
        "path": "mask.zarr/",
        "endpoint": endpoint,
        "aws_region": "us-east-1",
        "aws_credentials": {"type": "environment"},
    }
    return tensorstore.open(
        {"driver": "zarr3", "kvstore": kvstore},
        open=True,
        create=True,
        dtype=tensorstore.int64,
        shape=[SHARD_COUNT, 2, 64],
        chunk_layout=tensorstore.ChunkLayout(read_chunk_shape=[1, 1, 64], write_chunk_shape=[1, 2, 64]),
    ).result()


eraser, writer, reader = map(open_array, ENDPOINTS)
eraser[:, 0].write(5).result()
time.sleep(SHARD_AGE_SECONDS)
erasures = []
for shard in range(SHARD_COUNT):
    # A refused erasure retries in the background, so that the waits of all races overlap.
    erasures.append(eraser[shard, 0].write(0))
    erasures[-1].commit.force()
    writer[shard, 1].write(7).result()
for erasure in erasures:
    erasure.result()
chunks = reader[:, :, 0].read().result()
print(f"lost writes: {(chunks[:, 1] != 7).sum()}, lost erasures: {(chunks[:, 0] != 0).sum()}.", flush=True)
os._exit(0)  # See tensorstore_client.py.
