#!/usr/bin/env python3
"""A client without credentials that stops reading its HTTP/2 connections must not hold unbounded memory.

Each connection fills the node's send buffer with error responses, resets those streams, and sends 128 HEAD requests.
The node has TLS and the default memory_limit of 3 GiB. The script adds connections until the node's resident memory
exceeds MAX_RESIDENT_MIB, so it needs about 5.5 GiB. --control sends the same frames and reads the responses.
"""
import contextlib
import re
import struct
import time

from access_lib import BASE_PORT, IS_CONTROL, Cluster, encode_frame, encode_string, open_connection, run_check

MAX_CONNECTION_COUNT = 900
BATCH_SIZE = 20
FILL_STREAM_COUNT = 14
HEAD_STREAM_COUNT = 128
MAX_RESIDENT_MIB = 5120
HOLD_SECONDS = 30
FRAME_DATA, FRAME_HEADERS, FRAME_RESET, FRAME_SETTINGS, FRAME_WINDOW_UPDATE = 0, 1, 3, 4, 8
FILL_STREAM_IDS = range(1, 2 * FILL_STREAM_COUNT, 2)
HEAD_STREAM_IDS = range(101, 101 + 2 * HEAD_STREAM_COUNT, 2)


def encode_requests(stream_ids, method, path):
    block = b"\x02" + encode_string(method) + b"\x87\x04" + encode_string(path) + b"\x01" + encode_string(b"127.0.0.1")
    block += b"".join(b"\x00" + encode_string(b"h%d" % index) + b"\x00" for index in range(240))
    return b"".join(encode_frame(FRAME_HEADERS, 5, stream_id, block) for stream_id in stream_ids)


def read_responses(connection, stream_ids):
    source, open_ids = connection.makefile("rb"), set(stream_ids)
    while open_ids:
        header = source.read(9)
        source.read(int.from_bytes(header[:3], "big"))
        if header[3] == FRAME_RESET or header[3] in (FRAME_DATA, FRAME_HEADERS) and header[4] & 1:
            open_ids.discard(int.from_bytes(header[5:], "big"))


def get_goroutine_count(cluster):
    profile = cluster.send_admin(cluster.admin_token, "GET", "/debug/pprof/goroutine?debug=1").body
    return int(re.search(rb"total (\d+)", profile)[1])


def check_memory():
    first_frames = (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(FRAME_SETTINGS, 0, 0, struct.pack(">HI", 4, 1 << 30))
                    + encode_frame(FRAME_WINDOW_UPDATE, 0, 0, struct.pack(">I", 1 << 30))
                    + encode_requests(FILL_STREAM_IDS, b"GET", b"/tiles/" + b"&" * 12000))
    second_frames = (b"".join(encode_frame(FRAME_RESET, 0, stream_id, struct.pack(">I", 8)) for stream_id in FILL_STREAM_IDS)
                     + encode_requests(HEAD_STREAM_IDS, b"HEAD", b"/tiles/%41" + b"a" * 14000))
    with Cluster(has_tls=True) as cluster:
        connections, start, initial_mib = [], time.monotonic(), cluster.get_resident_mebibytes(0)
        while len(connections) < MAX_CONNECTION_COUNT and cluster.get_resident_mebibytes(0) <= MAX_RESIDENT_MIB:
            batch = [open_connection(BASE_PORT, "h2", receive_buffer_bytes=65536) for _ in range(BATCH_SIZE)]
            connections += batch
            for frames, stream_ids in ((first_frames, FILL_STREAM_IDS), (second_frames, HEAD_STREAM_IDS)):
                for connection in batch:
                    with contextlib.suppress(OSError):  # The node may close such a connection.
                        connection.sendall(frames)
                        if IS_CONTROL:
                            read_responses(connection, stream_ids)
                time.sleep(0.2)
        print(f"{len(connections)} connections in {time.monotonic() - start:.0f} s: {initial_mib} to "
              f"{cluster.get_resident_mebibytes(0)} MiB, {get_goroutine_count(cluster)} goroutines")
        time.sleep(HOLD_SECONDS)
        final_mib, goroutine_count = cluster.get_resident_mebibytes(0), get_goroutine_count(cluster)
        return final_mib > 4096 and goroutine_count > 2 * 8192, (
            f"after {HOLD_SECONDS} s without traffic the node has {final_mib} MiB (memory_limit 3072 MiB) "
            f"and {goroutine_count} goroutines (stream limit 8192)")


run_check(check_memory)
