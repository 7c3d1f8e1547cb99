"""Reduce the events of a record to what the checks need."""

import csv
import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

from events import AUDIT_DIRECTORY_NAME, EVENT_FILE_NAME, JsonObject, read_events

# The members of an answer that the checks read, and that a consultation must repeat.
ANSWER_MEMBERS = ("status", "reasons", "headline", "leading_set", "missing", "refused", "packets_sha256")
# A gather ends this long after its created_at at the latest, which is rounded down to a second.
GATHER_MS = 3500


@dataclass
class Packets:
    """The summary of a packets document."""

    # The gather lies between start and start + GATHER_MS.
    start: int
    site_count: int
    # The states and bounds of the sites that were not heard.
    unheard_sites: list[JsonObject]
    packet_count: int
    patient_count: int
    # The patients of packets with unpaid sections, who are part of patient_count.
    incomplete_count: int
    # The bounds of withheld and outdated packets.
    unsent_count: int
    # The release ids of the audited sites.
    release_ids: dict[str, str]


@dataclass
class Record:
    audit_rows: dict[str, list[dict[str, str]]]
    # Without their bodies, except that a follow-up has its "state", and a consultation its "answers".
    requests: list[JsonObject] = field(default_factory=list)
    answers: dict[str, JsonObject] = field(default_factory=dict)
    packets: dict[str, Packets] = field(default_factory=dict)
    other_events: dict[str, list[JsonObject]] = field(default_factory=dict)

    def list_events(self, kind: str) -> list[JsonObject]:
        return self.other_events.get(kind, [])

    def add_events(self, events: Iterable[tuple[str, Any]]) -> None:
        for kind, event in events:
            if kind in ("request", "exchange"):
                self.add_request(event)
            else:
                self.other_events.setdefault(kind, []).append(event)

    def add_request(self, request: JsonObject) -> None:
        self.requests.append(request)
        if request["status"] != 200 or "body" not in request:
            return
        document = json.loads(request.pop("body"))
        if request["op"] == "follow-up":
            request["state"] = document
        elif request["op"] == "consult":
            parts = [document[name]["answer"] for name in ("exact", "broader") if name in document]
            request["answers"] = {part["query_id"]: summarize_answer(part) for part in parts}
        elif request["op"] == "packets":
            self.packets[request["id"]] = summarize_packets(document, self.audit_rows)
        else:
            self.answers[request["id"]] = summarize_answer(document)


def summarize_answer(answer: JsonObject) -> JsonObject:
    """A consultation omits the members with a zero value, so those are None."""
    profile = {name: value for name, value in answer["profile"].items() if value}
    return {name: answer.get(name) or None for name in ANSWER_MEMBERS} | {"profile": profile}


def summarize_packets(document: JsonObject, audited_sites: Iterable[str]) -> Packets:
    packets, created_at = document["packets"], datetime.fromisoformat(document["created_at"].replace("Z", "+00:00"))
    return Packets(
        start=round(1000 * created_at.timestamp()), site_count=len(document["sites"]), packet_count=len(packets),
        unheard_sites=[site for site in document["sites"] if site["state"] not in ("included", "abstained")],
        patient_count=sum(packet["patient_count"] for packet in packets),
        incomplete_count=sum(packet["patient_count"] for packet in packets if packet.get("unpaid_sections")),
        unsent_count=sum(packet.get("unsent_bound", 0) for packet in packets) + sum(site["bound"] for site in document.get("withheld") or ()),
        release_ids={packet["site"]: packet["release_id"] for packet in packets if packet["site"] in audited_sites})


def read_record(directory: Path) -> Record:
    paths = (directory / AUDIT_DIRECTORY_NAME).glob("*.csv")
    record = Record({path.stem: list(csv.DictReader(path.read_text().splitlines())) for path in paths})
    record.add_events(read_events(directory / EVENT_FILE_NAME))
    return record
