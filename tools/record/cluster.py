"""Start, signal and probe the nodes of a local cluster."""

import collections
import http.client
import json
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from events import JsonObject

FIRST_GROUP_ID = 100_000
READY_TIMEOUT_SECONDS = 180


def send_request(url: str, token: str = "", body: JsonObject | None = None, timeout: float = 5) -> tuple[int, bytes]:
    """POST body, or GET without one. The status is 0 without a complete response."""
    address = urlsplit(url)
    connection = http.client.HTTPConnection(address.netloc, timeout=timeout)
    try:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Connection": "close"}
        connection.request("POST" if body else "GET", address.path, json.dumps(body).encode() if body else None, headers)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    region: str
    arguments: tuple[str, ...]
    config_file: Path
    data_directory: Path
    log_file: Path
    admin_url: str
    api_url: str
    # The process runs in its own group, by which the packet filters know who has dialled a connection.
    group_id: int
    # The port at which other nodes dial this one; 0 for a site.
    peer_port: int


def parse_node(index: int, entry: JsonObject) -> Node:
    address = re.search(r"^listen_address = '.*:(\d+)'", Path(entry["config_file"]).read_text(), re.MULTILINE)
    return Node(
        name=entry["name"], role=entry["role"], region=entry["region"], arguments=tuple(entry["command"][1:]), config_file=Path(entry["config_file"]),
        data_directory=Path(entry["data_dir"]), log_file=Path(entry["log_file"]), admin_url=entry["admin_url"], api_url=entry.get("api_url", ""),
        group_id=FIRST_GROUP_ID + index, peer_port=int(address[1]) if address else 0)


def edit_file(path: Path, pattern: str, replacement: str) -> None:
    text, match_count = re.subn(pattern, replacement, path.read_text(), count=1, flags=re.MULTILINE)
    if not match_count:
        raise ValueError(f"{path} has no match for {pattern!r}")
    path.write_text(text)


def is_stopped(pid: int) -> bool:
    try:
        return all(path.read_text().rsplit(") ", 1)[1][0] == "T" for path in Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:  # A thread has just exited.
        return False


class Cluster:
    """A copy of a template. With entry_count, that many coordinators of evenly spaced regions form an entry tier."""

    def __init__(self, binary: Path, directory: Path, manifest: JsonObject, entry_count: int) -> None:
        self.binary, self.directory, self.manifest = binary, directory, manifest
        self.nodes = [parse_node(index, entry) for index, entry in enumerate(manifest["nodes"])]
        self.sites, self.coordinators, self.stores = ([node for node in self.nodes if node.role == role] for role in ("site", "coordinator", "store"))
        self.entries = [self.coordinators[index * len(self.coordinators) // entry_count] for index in range(entry_count)]
        network_file = directory / "network.toml"
        self.backup_regions: dict[str, str] = dict(re.findall(r"name = '(.+)'\nbackup_region = '(.+)'", network_file.read_text()))
        self.processes: dict[Node, subprocess.Popen[bytes]] = {}
        self.pause_counts: collections.Counter[Node] = collections.Counter()
        self.lock = threading.Lock()
        if self.entries:
            edit_file(network_file, "^", f"entries = {[node.name for node in self.entries]}\n")
        for node in self.entries:
            edit_file(node.config_file, "^max_procs = 1$", "max_procs = 2")
        for node in self.coordinators:
            edit_file(node.config_file, r"^\[faults\]$", f"[faults]\nrelease_trace_file = '{node.config_file.with_name('releases.txt')}'")

    def start_nodes(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            with node.log_file.open("ab") as log, self.lock:
                self.processes[node] = subprocess.Popen([self.binary, *node.arguments], stdout=log, stderr=log, group=node.group_id)

    def write_manifest(self) -> None:
        """Write cluster.json without the case files: `load check` does not follow later imports, so promisecheck makes that comparison."""
        entries = [entry | {"pid": self.processes[node].pid, "command": self.processes[node].args} for node, entry in zip(self.nodes, self.manifest["nodes"])]
        (self.directory / "cluster.json").write_text(json.dumps(self.manifest | {"nodes": entries, "cases_dir": ""}, default=str))

    def stop_nodes(self, nodes: list[Node], signal_number: int) -> list[Node]:
        """Return those of nodes that had exited before the signal."""
        exited_nodes = [node for node in nodes if self.processes[node].poll() is not None]
        for node in nodes:
            self.processes[node].send_signal(signal_number)
        for node in nodes:
            self.processes[node].wait()
        return exited_nodes

    def pause_nodes(self, nodes: list[Node]) -> None:
        """Pauses can overlap. A node continues after as many calls of resume_nodes."""
        with self.lock:
            for node in nodes:
                self.pause_counts[node] += 1
                self.processes[node].send_signal(signal.SIGSTOP)

    def wait_until_paused(self, nodes: list[Node]) -> None:
        """Return when every thread has stopped, which one in a disk operation delays."""
        for node in nodes:
            while self.processes[node].poll() is None and not is_stopped(self.processes[node].pid):
                time.sleep(0.01)

    def resume_nodes(self, nodes: list[Node]) -> None:
        with self.lock:
            for node in nodes:
                self.pause_counts[node] -= 1
                if not self.pause_counts[node]:
                    self.processes[node].send_signal(signal.SIGCONT)

    def wait_until_ready(self, nodes: list[Node]) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        for node in nodes:
            # The background pause of a site ends by itself, and has its own event.
            while not self.pause_counts[node] and (result := send_request(node.admin_url + "/readyz", timeout=1))[0] != 200:
                if self.processes[node].poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"{node.name} is not ready: exit code {self.processes[node].poll()}, /readyz {result}; see {node.log_file}")
                time.sleep(0.1)

    def list_region_nodes(self, *regions: str) -> list[Node]:
        return [node for node in self.nodes if node.region in regions]

    def list_relays(self, site: Node) -> list[Node]:
        return [node for node in self.coordinators if node.region in (site.region, self.backup_regions[site.region])]

    def run_command(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def run_until_success(self, *arguments: str | Path) -> str:
        """Repeat a command that a fault can make fail, and return its standard output."""
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while (result := self.run_command(*arguments)).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"oncopool {' '.join(map(str, arguments))} exited with {result.returncode}: {result.stdout}{result.stderr}")
            time.sleep(1)
        return result.stdout
