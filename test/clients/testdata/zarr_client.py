"""Runs the function named by the first argument on the Zarr v3 array at the URL in the second."""

import sys

import numpy
import s3fs
import zarr
from numpy.testing import assert_array_equal

FILL_VALUE = 7
# Covers parts of chunks in all four shards, so writing it reads each of them first.
UPDATED_REGION = numpy.s_[500:530, 490:520]

expected = numpy.random.default_rng(1).integers(0, 65536, (1024, 1024), dtype="uint16")
# Zarr stores no chunk that equals the fill value, so reading this one relies on a 404 or on the shard index.
expected[:128, :128] = FILL_VALUE


def write_chunked(url, shards=None):
    array = zarr.create_array(
        url, shape=expected.shape, dtype=expected.dtype, chunks=(128, 128), shards=shards, fill_value=FILL_VALUE, zarr_format=3
    )
    array[:] = expected


def write_sharded(url):
    write_chunked(url, shards=(512, 512))


def verify_array(url):
    array = zarr.open_array(url, mode="r")
    assert_array_equal(array[:], expected)
    # In a sharded array this reads the index and single chunks by range.
    assert_array_equal(array[100:200, 100:600], expected[100:200, 100:600])


def verify_and_update(url):
    verify_array(url)
    zarr.open_array(url, mode="r+")[UPDATED_REGION] = 1


def verify_and_delete(url):
    expected[UPDATED_REGION] = 1
    verify_array(url)
    s3fs.S3FileSystem().rm(url, recursive=True)


globals()[sys.argv[1]](sys.argv[2])
