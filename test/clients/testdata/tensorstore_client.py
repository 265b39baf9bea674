"""Writes each chunk of one shard from its own process, and verifies them. The argument is the bucket."""

import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor

import numpy
import tensorstore
from numpy.testing import assert_array_equal

WRITER_COUNT = 16
CHUNK_SHAPE = [1, 4096]
SHAPE = [WRITER_COUNT, CHUNK_SHAPE[1]]

expected = numpy.random.default_rng(1).integers(1, 65536, SHAPE, dtype="uint16")


def open_array(**options):
    kvstore = {
        "driver": "s3",
        "bucket": sys.argv[1],
        "path": "array/",
        "endpoint": os.environ["AWS_ENDPOINT_URL"],
        "aws_region": "us-east-1",
    }
    context = tensorstore.Context({"aws_credentials": {"type": "environment"}})
    return tensorstore.open({"driver": "zarr3", "kvstore": kvstore}, context=context, **options).result()


def write_chunk(index):
    open_array()[index].write(expected[index]).result()


if __name__ == "__main__":
    layout = tensorstore.ChunkLayout(read_chunk_shape=CHUNK_SHAPE, write_chunk_shape=SHAPE)
    open_array(create=True, dtype=tensorstore.uint16, shape=SHAPE, chunk_layout=layout)
    # TensorStore does not support fork.
    with ProcessPoolExecutor(WRITER_COUNT, multiprocessing.get_context("spawn")) as writers:
        list(writers.map(write_chunk, range(WRITER_COUNT)))
    assert_array_equal(open_array().read().result(), expected)
    # An ordinary exit frees OpenSSL's state while TensorStore's threads still run, and can crash in libcrypto.
    os._exit(0)
