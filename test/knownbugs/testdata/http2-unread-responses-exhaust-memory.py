#!/usr/bin/env python3
"""A client without credentials that stops reading its HTTP/2 connections must not hold unbounded memory.

Each connection fills the node's send buffer with error responses, resets those streams, and sends 128 HEAD requests.
The node must close it after 20 s without progress. Instead it keeps each request, with about 6 MiB for each connection.
--control sends the same frames and reads the responses.
"""
import contextlib
import re
import struct
import time

from access_lib import BASE_PORT, IS_CONTROL, Cluster, encode_frame, encode_string, open_connection, run_check

CONNECTION_COUNT = 20
FILL_STREAM_COUNT = 14
HEAD_STREAM_COUNT = 128
HOLD_SECONDS = 45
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
        initial_mib, initial_count = cluster.get_resident_mebibytes(0), get_goroutine_count(cluster)
        connections = [open_connection(BASE_PORT, "h2", receive_buffer_bytes=65536) for _ in range(CONNECTION_COUNT)]
        for frames, stream_ids in ((first_frames, FILL_STREAM_IDS), (second_frames, HEAD_STREAM_IDS)):
            for connection in connections:
                with contextlib.suppress(OSError):  # The node may close such a connection.
                    connection.sendall(frames)
                    if IS_CONTROL:
                        read_responses(connection, stream_ids)
            time.sleep(2)
        time.sleep(HOLD_SECONDS)
        added_mib, added_count = cluster.get_resident_mebibytes(0) - initial_mib, get_goroutine_count(cluster) - initial_count
        return added_count > 10 * CONNECTION_COUNT, (
            f"after {HOLD_SECONDS} s without traffic, {CONNECTION_COUNT} connections hold {added_count} goroutines and {added_mib} MiB")


run_check(check_memory)
