"""Erases the only chunk of a shard while a second writer stores another, and prints the value of that other chunk.

It runs after the manual's snippet, which defines spec. The argument "default" removes the manual's setting.
"""

import os
import sys
import urllib.request

import tensorstore


def open_array(options: dict) -> tensorstore.TensorStore:
    layout = tensorstore.ChunkLayout(read_chunk_shape=[1, 64], write_chunk_shape=[2, 64])
    return tensorstore.open(
        options, open=True, create=True, dtype=tensorstore.int64, shape=[2, 64], chunk_layout=layout
    ).result()


def run_writers(options: dict) -> None:
    if sys.argv[1] == "default":
        del options["store_data_equal_to_fill_value"]
    open_array(options)[0].write(5).result()
    erasure = open_array(options)[0].write(0)
    erasure.commit.force()
    urllib.request.urlopen(os.environ["AWS_ENDPOINT_URL"] + "/wait-until-held")
    open_array(options)[1].write(7).result()
    urllib.request.urlopen(os.environ["AWS_ENDPOINT_URL"] + "/release")
    erasure.result()
    print("chunk:", open_array(options)[1, 0].read().result(), flush=True)
    os._exit(0)  # See tensorstore_client.py.
