#!/usr/bin/env python3
"""Changes the members of a local cluster under the lab's load through a gateway, and prints what the clients saw.

It grows three nodes to seven, replaces the first three, and shrinks to five. It fails if an answer is wrong, if the members
do not converge, or, without --kill, if a request fails. Flags after -- go to plenum bench.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

BASE_PORT = 19000
GATEWAY_ADDRESS = f"127.0.0.1:{BASE_PORT + 50}"
STEP_PATTERN = re.compile(r'"the members are changing".*"number":(\d+)')


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after 300 s waiting until {description}")
        time.sleep(0.2)


class Cluster:
    """The processes of the nodes, which are named by their indexes."""

    def __init__(self, plenum: str, directory: Path) -> None:
        self.plenum, self.directory = plenum, directory
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.lock = threading.RLock()

    def get_config(self, index: int) -> Path:
        return self.directory / f"node-{index}" / "plenum.toml"

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Runs a command on the newest node that is older than the last addition."""
        with self.lock:
            config = self.get_config(sorted(self.nodes)[len(self.nodes) // 2])
        return subprocess.run([self.plenum, *arguments, "--config", config], capture_output=True, text=True, check=False)

    def start_node(self, index: int) -> None:
        with self.lock, (self.directory / f"node-{index}.log").open("ab") as log:
            command = [self.plenum, "serve", "--config", self.get_config(index)]
            self.nodes[index] = subprocess.Popen(command, stderr=log, env={"GOMAXPROCS": "3", **os.environ})
            self.write_nodes_file()

    def stop_node(self, index: int) -> None:
        with self.lock:
            process = self.nodes.pop(index)
            self.write_nodes_file()
        process.terminate()
        process.wait()

    def write_nodes_file(self) -> None:
        temporary = self.directory / "nodes.new"
        temporary.write_text("".join(f"http://127.0.0.1:{BASE_PORT + index}\n" for index in self.nodes))
        temporary.replace(self.directory / "nodes")

    def get_nodes(self) -> list[dict[str, Any]]:
        """Returns the status of the members, or nothing while they change."""
        status = json.loads(self.run_command("status", "--json").stdout or "{}")
        return status["nodes"] if status.get("ready") and "member_changes" not in status else []

    def is_voting(self) -> bool:
        return [node["state"] for node in self.get_nodes()] == ["voting"] * len(self.nodes)

    def add_nodes(self, *indexes: int) -> None:
        for index in indexes:
            arguments = ("member", "add", f"node-{index}=127.0.0.1:{BASE_PORT + index}", "--dir", str(self.directory))
            wait_until("the addition is accepted", lambda arguments=arguments: self.run_command(*arguments).returncode == 0)
        for index in indexes:
            self.start_node(index)
        wait_until("the added nodes vote", self.is_voting)

    def remove_node(self, index: int) -> None:
        def is_removed() -> bool:
            result = self.run_command("member", "remove", f"node-{index}")
            return result.returncode == 0 or f'"node-{index}" is no member' in result.stderr

        wait_until("the node is removed", is_removed)
        self.stop_node(index)

    def kill_at_each_step(self, stopped: threading.Event) -> int:
        """Kills and restarts the node that has just taken a step, or another one, and returns the number of kills."""
        killed_steps: set[str] = set()
        kill_count = 0
        while not stopped.wait(0.02):
            with self.lock:
                for index in list(self.nodes):
                    steps = set(STEP_PATTERN.findall((self.directory / f"node-{index}.log").read_text()))
                    if steps - killed_steps:
                        killed_steps |= steps
                        self.restart_node(random.choice([index, random.choice(list(self.nodes))]))
                        kill_count += 1
        return kill_count

    def restart_node(self, index: int) -> None:
        """Kills a node and waits until it serves again, so that only one is down at a time."""
        log = self.directory / f"node-{index}.log"
        self.nodes[index].kill()
        self.nodes[index].wait()
        start_count = log.read_text().count('"msg":"serving"')
        self.start_node(index)
        wait_until("the killed node serves", lambda: log.read_text().count('"msg":"serving"') > start_count)


def change_members(cluster: Cluster, started: float) -> None:
    def report(event: str) -> None:
        print(f"{time.monotonic() - started:6.1f} s  {event}", flush=True)

    report("three nodes")
    cluster.add_nodes(3, 4, 5, 6)
    report("seven nodes")
    for index in range(3):
        cluster.add_nodes(7 + index)
        cluster.remove_node(index)
        report(f"node-{index} replaced")
    cluster.remove_node(3)
    cluster.remove_node(4)
    report("five nodes")


def run_load(cluster: Cluster, options: argparse.Namespace) -> dict[str, Any]:
    environment = dict(line.removeprefix("export ").split("=", 1) for line in (cluster.directory / "env").read_text().splitlines())
    bench = [cluster.plenum, "bench", "--lab", "--endpoints", f"http://{GATEWAY_ADDRESS}", *options.bench_flags]
    subprocess.run([*bench, "--prefill-only"], env=environment, check=True, stdout=subprocess.DEVNULL)
    flags = ["--skip-prefill", "--duration", f"{options.seconds}s", "--output", str(options.output)]
    stopped = threading.Event()
    with subprocess.Popen([*bench, *flags], env=environment) as load:
        started = time.monotonic() + 2
        try:
            time.sleep(22)
            if options.kill:
                threading.Thread(target=lambda: print(cluster.kill_at_each_step(stopped), "kills", flush=True)).start()
            change_members(cluster, started)
        finally:
            stopped.set()
        if load.poll() is not None:
            sys.exit("the load ended before the changes: raise --seconds")
    if load.returncode != 0:
        sys.exit("an answer was wrong")
    wait_until("the members converge", lambda: len({node["digest"] for node in cluster.get_nodes()}) == 1)
    return json.loads(options.output.read_text())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--plenum", default="./plenum", help="the binary")
    parser.add_argument("--seconds", type=int, default=160, help="duration of the load, whose first 20 s have no change")
    parser.add_argument("--kill", action="store_true", help="kill and restart a node at each step of each change")
    parser.add_argument("--output", type=Path, default=Path("members.json"), help="the result, for plenum bench merge")
    parser.add_argument("bench_flags", nargs="*")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="plenum-members-") as directory:
        cluster = Cluster(options.plenum, Path(directory))
        members = [f"--node=node-{index}=127.0.0.1:{BASE_PORT + index}" for index in range(3)]
        subprocess.run([options.plenum, "init", "--dir", directory, *members], check=True, stdout=subprocess.DEVNULL)
        for index in range(3):
            config = cluster.get_config(index)
            config.write_text(config.read_text().replace("witness_directory = ''", f"witness_directory = '{directory}/witness'"))
            cluster.start_node(index)
        command = [options.plenum, "gateway", "--listen", GATEWAY_ADDRESS, "--nodes-file", f"{directory}/nodes"]
        with options.output.with_suffix(".gateway.log").open("wb") as log, subprocess.Popen(command, stderr=log) as gateway:
            try:
                wait_until("the first nodes vote", cluster.is_voting)
                time.sleep(1)
                result = run_load(cluster, options)
            finally:
                gateway.kill()
                for process in cluster.nodes.values():
                    process.kill()
                    process.wait()
                logs = sorted(line for path in cluster.directory.glob("*.log") for line in path.read_text().splitlines(keepends=True))
                options.output.with_suffix(".nodes.log").write_text("".join(logs))
    if not options.kill and any("errors" in row for row in result["summary"]):
        sys.exit("a request failed")


if __name__ == "__main__":
    main()
