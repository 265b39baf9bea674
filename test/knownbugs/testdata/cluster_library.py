"""Starts a Plenum cluster on loopback, optionally behind one TCP proxy per peer link, and signs S3 requests."""
import collections
import datetime
import hashlib
import hmac
import http.client
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse

Response = collections.namedtuple("Response", "status headers body seconds")
IS_CONTROL = "--control" in sys.argv


def wait_until(condition, timeout, description):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout} s")
        time.sleep(0.02)


def get_elements(response, name):
    return re.findall(f"<{name}>(.*?)</{name}>", response.body.decode(errors="replace"))


def require_status(response, *expected):
    if response.status not in expected:
        raise RuntimeError(f"status {response.status}, expected {expected}: {response.body[:300]!r}")
    return response


class Cluster:
    """node_count nodes (at most 7) on 80 ports from PLENUM_BASE_PORT."""

    def __init__(self, node_count, uses_proxies=False, region="us-east-1"):
        self.node_count, self.base_port = node_count, int(os.environ["PLENUM_BASE_PORT"])
        self.directory, self.secret = tempfile.mkdtemp(prefix="plenum-"), secrets.token_hex(16)
        self.processes, self.listeners = {}, []
        # link_rates maps (sender, receiver) to bytes per second. 0 holds all bytes.
        self.link_rates, self.link_locks = {}, collections.defaultdict(threading.Lock)
        for node in range(node_count):
            members = ""
            for peer in range(node_count):
                port = self.base_port + 10 + peer
                if uses_proxies and peer != node:
                    port = self.start_proxy(node, peer, port)
                members += f"node-{peer} = '127.0.0.1:{port}'\n"
            os.makedirs(self.get_path(node, ""))
            with open(os.open(self.get_path(node, "plenum.toml"), os.O_CREAT | os.O_WRONLY, 0o600), "w") as file:
                file.write(
                    f"name = 'node-{node}'\nmemory_limit = '2GiB'\n[cluster]\nid = 'c{self.secret}'\n"
                    f"peer_secret = 'p{self.secret}'\nadmin_token = 'a{self.secret}'\n"
                    f"root_access_key_id = 'ROOTROOTROOTROOTROOT'\nroot_secret_access_key = '{self.secret}'\n"
                    f"[members]\n{members}[s3]\nregion = '{region}'\nlisten = '127.0.0.1:{self.base_port + node}'\n"
                    f"[peer]\nlisten = '127.0.0.1:{self.base_port + 10 + node}'\n"
                    f"[admin]\nlisten = '127.0.0.1:{self.base_port + 20 + node}'\n"
                    f"[storage]\nindex_cache_size = '128MiB'\nwitness_directory = '{self.get_path(node, 'witness')}'\n")

    def get_path(self, node, name):
        return os.path.join(self.directory, f"node-{node}", name)

    def start_proxy(self, source, target, target_port):
        listener = socket.create_server(("127.0.0.1", self.base_port + 30 + 7 * source + target))
        self.listeners.append(listener)

        def forward_bytes(reader, writer, link):
            try:
                while data := reader.recv(1 << 18):
                    while self.link_rates.get(link) == 0:
                        time.sleep(0.005)
                    if (rate := self.link_rates.get(link)) and len(data) > 4096:
                        with self.link_locks[link]:
                            time.sleep(len(data) / rate)
                    writer.sendall(data)
            except OSError:
                pass
            for connection in (reader, writer):
                try:
                    connection.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass

        def accept_connections():
            while listener.fileno() >= 0:
                inbound = None
                try:
                    inbound = listener.accept()[0]
                    outbound = socket.create_connection(("127.0.0.1", target_port))
                except OSError:
                    if inbound:
                        inbound.close()
                    continue
                for arguments in ((inbound, outbound, (source, target)), (outbound, inbound, (target, source))):
                    arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return listener.getsockname()[1]

    def start_nodes(self, *nodes, binary=None):
        for node in nodes:
            with open(self.get_path(node, "log"), "ab") as log:
                self.processes[node] = subprocess.Popen(
                    [binary or os.environ["PLENUM_BINARY"], "serve", "--config", self.get_path(node, "plenum.toml")], stdout=log, stderr=log)

    def stop_nodes(self, *nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *nodes)
        for node in nodes:
            self.processes.pop(node).wait()

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def wait_for_voters(self, *nodes, timeout=60):
        for node in nodes:
            for path in ("/-/voting", "/-/ready"):
                wait_until(lambda: self.send_request(node, "GET", path).status == 200, timeout, f"{path} of node {node} is 200")

    def send_request(self, node, method, path, query=None, body=b"", headers=None, timeout=30):
        """Sends one signed request. The status is 0 after a timeout or a connection error."""
        now = datetime.datetime.now(datetime.timezone.utc).strftime("%Y%m%dT%H%M%SZ")
        headers = {"host": f"127.0.0.1:{self.base_port + node}", "x-amz-date": now, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        query_text = urllib.parse.urlencode(sorted((query or {}).items()), quote_via=urllib.parse.quote)
        names, scope, path = sorted(headers), f"{now[:8]}/us-east-1/s3/aws4_request", urllib.parse.quote(path)
        canonical = "\n".join([method, path, query_text, *(f"{name}:{headers[name]}" for name in names), "", ";".join(names), "UNSIGNED-PAYLOAD"])
        key = f"AWS4{self.secret}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = f"AWS4-HMAC-SHA256 Credential=ROOTROOTROOTROOTROOT/{scope}, SignedHeaders={';'.join(names)}, Signature={key.hex()}"
        connection, start = http.client.HTTPConnection(headers["host"], timeout=timeout), time.monotonic()
        try:
            connection.request(method, path + (f"?{query_text}" if query_text else ""), body, headers)
            response = connection.getresponse()
            return Response(response.status, response.headers, response.read(), time.monotonic() - start)
        except (OSError, http.client.HTTPException) as error:
            return Response(0, {}, repr(error).encode(), time.monotonic() - start)
        finally:
            connection.close()

    def close(self):
        self.stop_nodes(*self.processes)
        for listener in self.listeners:
            listener.close()
        shutil.rmtree(self.directory)


def run_test(test, node_count, **options):
    """Calls test(cluster), which returns (has_bug, summary), on a new cluster with the bucket "tiles", and exits."""
    cluster = None
    try:
        cluster = Cluster(node_count, **options)
        cluster.start_nodes(*range(node_count))
        cluster.wait_for_voters(*range(node_count))
        require_status(cluster.send_request(0, "PUT", "/tiles"), 200)
        has_bug, summary = test(cluster)
        verdict, exit_status = f"{'BUG' if has_bug else 'OK'}: {summary}", int(has_bug)
    except Exception as error:
        traceback.print_exc()
        verdict, exit_status = f"SET-UP FAILED: {error}", 2
    finally:
        if cluster:
            cluster.close()
    print(verdict)
    sys.exit(exit_status)
