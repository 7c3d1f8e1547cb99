"""Drop packets between nodes with nftables, without a change of their configuration.

A connection's mark is the group id of the process that dialled it, and its port names the other node. Clients are never affected.
"""

import subprocess
from pathlib import Path

from cluster import Node


def apply_rules(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def mark_connections(nodes: list[Node]) -> None:
    """Call this before the first node starts."""
    rules = "".join(f"meta skgid {node.group_id} ct mark set {node.group_id} accept\n" for node in nodes)
    apply_rules(f"table ip record {{\nchain mark_dialler {{\n{rules}}}\n"
                "chain output {\ntype filter hook output priority 0;\nct state new jump mark_dialler\n}\n"
                "chain input {\ntype filter hook input priority 0;\n}\n}\n")
    # A segment outside the tracked window would otherwise have no connection, and pass every filter.
    Path("/proc/sys/net/netfilter/nf_conntrack_tcp_be_liberal").write_text("1")


def add_filter(senders: list[Node], receivers: list[Node], loss_percent: int = 100) -> None:
    """Drop loss_percent of the packets from senders to receivers."""
    verdict = "drop" if loss_percent == 100 else f"numgen random mod 100 < {loss_percent} drop"
    for direction, port_field, diallers, listeners in (("original", "dport", senders, receivers), ("reply", "sport", receivers, senders)):
        marks = ", ".join(str(node.group_id) for node in diallers)
        ports = ", ".join(str(node.peer_port) for node in listeners if node.peer_port)
        if marks and ports:
            apply_rules(f"add rule ip record input ct direction {direction} ct mark {{ {marks} }} tcp {port_field} {{ {ports} }} {verdict}\n")


def remove_filters() -> None:
    apply_rules("flush chain ip record input\n")
