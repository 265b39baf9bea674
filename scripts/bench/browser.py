#!/usr/bin/env python3
"""Loads screens of 40 tiles in Chromium, and prints one line for each phase. browser.sh runs it."""

import argparse
import http.server
import json
import os
import pathlib
import signal
import statistics
import subprocess
import tempfile
import threading
from xml.etree import ElementTree

TIMEOUT_SECONDS = 180
CHROMIUM_FLAGS = [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--disk-cache-size=1000000000",
]


def read_tiles(listing: pathlib.Path) -> list[tuple[str, int]]:
    entries = ElementTree.parse(listing).findall("{*}Contents")
    return [(entry.findtext("{*}Key", ""), int(entry.findtext("{*}Size", ""))) for entry in entries]


def get_received_bytes(device: str) -> int:
    lines = pathlib.Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if line.split(":")[0].strip() == device)


class PageServer(http.server.ThreadingHTTPServer):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(("127.0.0.1", 0), PageHandler)
        self.options = options
        self.start_byte_count = 0
        self.finished = threading.Event()


class PageHandler(http.server.BaseHTTPRequestHandler):
    server: PageServer

    def do_GET(self) -> None:
        options = self.server.options
        body = pathlib.Path(__file__).with_suffix(".html").read_text()
        if self.path == "/plan":
            body = json.dumps({"base": options.base, "tiles": read_tiles(options.listing), "seconds": options.seconds})
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(body.encode())

    def do_POST(self) -> None:
        byte_count = get_received_bytes(self.server.options.device)
        if self.path == "/start":
            self.server.start_byte_count = byte_count
            self.server.options.start_file.touch()
        elif self.path == "/phase":
            phase = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            times = [screen["ms"] for screen in phase["screens"]]
            print(
                f"{self.server.options.label} phase={phase['name']} screens={len(times)}",
                f"median_ms={statistics.median(times):.0f} max_ms={max(times):.0f}",
                f"failed_tiles={sum(screen['failed'] for screen in phase['screens'])}",
                f"megabytes={(byte_count - self.server.start_byte_count) / 1e6:.2f}",
                flush=True,
            )
        else:
            self.server.finished.set()
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--label", required=True, help="start of each printed line")
    parser.add_argument("--base", required=True, help="URL to which a key is appended")
    parser.add_argument("--listing", required=True, type=pathlib.Path, help="ListObjectsV2 response with the tiles")
    parser.add_argument("--key-hash", required=True, help="base64 SHA-256 of the public key that Chromium trusts")
    parser.add_argument("--device", required=True, help="network device whose received bytes are counted")
    parser.add_argument("--start-file", required=True, type=pathlib.Path, help="file that is created when the load starts")
    parser.add_argument("--seconds", type=float, default=0, help="load without a cache for this long, instead of two visits")
    options = parser.parse_args()
    server = PageServer(options)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        flags = [f"--user-data-dir={profile}", f"--ignore-certificate-errors-spki-list={options.key_hash}"]
        command = ["chromium", *CHROMIUM_FLAGS, *flags, f"http://127.0.0.1:{server.server_port}/"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True, env={**os.environ, "TMPDIR": profile}) as browser:
            has_finished = server.finished.wait(TIMEOUT_SECONDS)
            os.killpg(browser.pid, signal.SIGKILL)
    if not has_finished:
        raise SystemExit(f"the page did not finish within {TIMEOUT_SECONDS} s")


if __name__ == "__main__":
    main()
