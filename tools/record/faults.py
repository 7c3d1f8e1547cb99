"""Inject faults, each named METHOD-TARGET, and log their periods."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

import filters
from cluster import Cluster, Node
from events import EventLog, get_time_ms
from template import copy_directory

# kill, stop: SIGKILL or SIGTERM, and a start. wipe, rollback: a crash, and a start on an empty or an old disk.
RESTART_METHODS = ("kill", "stop", "wipe", "rollback")
# cut drops all packets, mute those that the target sends, and loss a tenth.
NETWORK_METHODS = ("cut", "mute", "loss")

DEFAULT_FAULTS = """
    kill-sites pause-coordinators kill-stores cut-region rollback-sites cut-storelink pause-stores kill-region cut-homes wipe-coordinators
    cut-side rollback-store pause-region kill-coordinators cut-path kill-majority pause-sites mute-region wipe-store cut-coordinators
    kill-regions cut-stores loss-region rollback-coordinators stop-store""".split()
TIER_FAULTS = "kill-entries pause-entries cut-entries cut-entrystore kill-tier".split()

BACKGROUND_PAUSE_SHARE = 0.01
BACKGROUND_PAUSE_SECONDS = (0.2, 10)


@dataclass
class Target:
    nodes: list[Node]
    # The far end of the faulty paths. Without it the nodes themselves fail, or lose their paths to all others.
    peers: list[Node] = field(default_factory=list)


class FaultInjector:
    """changing_sites keep their disks, because a rollback would undo their imports."""

    def __init__(self, cluster: Cluster, log: EventLog, seed: int, hold_seconds: float, changing_sites: list[Node]) -> None:
        self.cluster, self.log, self.generator, self.hold_seconds = cluster, log, random.Random(seed), hold_seconds
        self.changing_sites = changing_sites

    def choose_share(self, nodes: list[Node], share: float) -> list[Node]:
        return self.generator.sample(nodes, max(round(share * len(nodes)), 1))

    def choose_target(self, method: str, name: str) -> Target:
        cluster = self.cluster
        region = self.generator.choice(cluster.stores).region
        region_nodes = cluster.list_region_nodes(region)
        other_regions = [other for other in cluster.backup_regions if other != region]
        sites = [site for site in cluster.sites if method != "rollback" or site not in self.changing_sites]
        choosers: dict[str, Callable[[], Target]] = {
            "sites": lambda: Target(self.choose_share(sites, 0.1)),
            "coordinators": lambda: Target(self.choose_share(cluster.coordinators, 0.1)),
            "entries": lambda: Target(self.choose_share(cluster.entries, 0.4)),
            "tier": lambda: Target(cluster.entries),
            "store": lambda: Target(self.generator.sample(cluster.stores, 1)),
            "stores": lambda: Target(self.generator.sample(cluster.stores, 2)),
            "majority": lambda: Target(self.generator.sample(cluster.stores, 3)),
            "region": lambda: Target(region_nodes),
            "regions": lambda: Target(cluster.list_region_nodes(region, cluster.backup_regions[region])),
            "side": lambda: Target(cluster.list_region_nodes(*list(cluster.backup_regions)[:len(cluster.backup_regions) * 2 // 5])),
            "all": lambda: Target(cluster.nodes),
            "path": lambda: Target(region_nodes, cluster.list_region_nodes(self.generator.choice(other_regions))),
            "homes": lambda: Target([node for node in region_nodes if node.role == "site"], [node for node in region_nodes if node.role == "coordinator"]),
            "storelink": lambda: Target(self.choose_share(cluster.coordinators, 0.02), cluster.stores),
            "entrystore": lambda: Target(self.choose_share(cluster.entries, 0.4), cluster.stores),
        }
        if method not in (*RESTART_METHODS, *NETWORK_METHODS, "pause") or name not in choosers:
            raise ValueError(f"unknown fault {method}-{name}")
        return choosers[name]()

    def list_silenced_sites(self, target: Target) -> list[Node]:
        """Return the sites that the fault stops or isolates, and those whose relays are all down."""
        nodes = set(target.nodes)
        return [] if target.peers else [site for site in self.cluster.sites if site in nodes or nodes.issuperset(self.cluster.list_relays(site))]

    def is_tolerated(self, target: Target) -> bool:
        """Calls may fail without a store majority or any entry, and in a split that takes over a quarter of the coordinators."""
        stores, coordinators, entries = self.cluster.stores, self.cluster.coordinators, self.cluster.entries
        nodes = set() if target.peers else set(target.nodes)
        lacks_entries = bool(entries) and nodes.issuperset(entries)
        return not lacks_entries and 2 * len(nodes.intersection(stores)) < len(stores) and 4 * len(nodes.intersection(coordinators)) <= len(coordinators)

    def inject_fault(self, name: str) -> None:
        """Return once the fault has ended and its nodes are ready."""
        method, _, target_name = name.partition("-")
        target, start = self.choose_target(method, target_name), get_time_ms()
        if method in NETWORK_METHODS:
            self.filter_packets(method, target)
        elif method == "pause":
            self.cluster.pause_nodes(target.nodes)
            self.cluster.wait_until_paused(target.nodes)
            self.hold_outage(target.nodes)
            self.cluster.resume_nodes(target.nodes)
        else:
            self.restart_nodes(method, target.nodes)
        silenced_sites = self.list_silenced_sites(target)
        with self.log.catch_failure("node/ready"):
            self.cluster.wait_until_ready(target.nodes + silenced_sites)
        period = {"start": start, "end": get_time_ms()}
        self.log.write_event("fault", period | {"name": name, "may_fail": not self.is_tolerated(target), "nodes": [node.name for node in target.nodes]})
        self.log.write_event("silence", period | {"sites": [site.name for site in silenced_sites], "loses_audit_rows": method in RESTART_METHODS})

    def hold_outage(self, nodes: list[Node]) -> None:
        start = get_time_ms() + 1
        time.sleep(self.hold_seconds)
        end = get_time_ms() - 1
        for node in nodes:
            self.log.write_event("fault", {"down": node.name, "start": start, "end": end})

    def filter_packets(self, method: str, target: Target) -> None:
        peers, loss_percent = target.peers or list(set(self.cluster.nodes) - set(target.nodes)), 10 if method == "loss" else 100
        filters.add_filter(target.nodes, peers, loss_percent)
        if method != "mute":
            filters.add_filter(peers, target.nodes, loss_percent)
        time.sleep(self.hold_seconds)
        filters.remove_filters()

    def restart_nodes(self, method: str, nodes: list[Node]) -> None:
        if method == "rollback":
            for node in nodes:
                self.cluster.pause_nodes([node])
                self.cluster.wait_until_paused([node])
                copy_directory(node.data_directory, node.data_directory.with_suffix(".old"))
                self.cluster.resume_nodes([node])
            time.sleep(self.hold_seconds / 2)
        for node in self.cluster.stop_nodes(nodes, signal.SIGTERM if method == "stop" else signal.SIGKILL):
            self.log.write_failure("node/exit", f"{node.name} exited by itself")
        for node in nodes if method in ("wipe", "rollback") else ():
            shutil.rmtree(node.data_directory)
            if method == "rollback":
                node.data_directory.with_suffix(".old").rename(node.data_directory)
        self.hold_outage(nodes)
        self.cluster.start_nodes(nodes)


def pause_random_sites(cluster: Cluster, log: EventLog, seed: int, stop: threading.Event) -> None:
    """Pause each site for BACKGROUND_PAUSE_SHARE of the time, until stop is set."""
    def pause_site(site: Node, seconds: float) -> None:
        start = get_time_ms()
        cluster.pause_nodes([site])
        stop.wait(seconds)
        cluster.resume_nodes([site])
        log.write_event("silence", {"start": start, "end": get_time_ms(), "sites": [site.name], "loses_audit_rows": False})

    generator, threads = random.Random(seed), []
    pauses_per_second = BACKGROUND_PAUSE_SHARE * len(cluster.sites) / (sum(BACKGROUND_PAUSE_SECONDS) / 2)
    while not stop.wait(generator.expovariate(pauses_per_second)):
        threads.append(threading.Thread(target=pause_site, args=(generator.choice(cluster.sites), generator.uniform(*BACKGROUND_PAUSE_SECONDS))))
        threads[-1].start()
    for thread in threads:
        thread.join()
