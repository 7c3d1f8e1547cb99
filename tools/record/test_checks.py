"""Show that a correct record passes, and that each planted violation fails its own check and no other."""

import hashlib
import json
import unittest
from collections.abc import Callable
from typing import Any

from checks import DAILY_PROFILE_LIMIT, check_promises
from clinicians import LIMIT_ID_PREFIX
from events import JsonObject
from record import Record

START = 1_800_000_000_000
CREATED_AT = "2027-01-15T08:00:00Z"
SITES = [f"s{index}" for index in range(10)]


def build_answer(query_id: str, reasons: list[str], missing_sites: list[str]) -> JsonObject:
    return {
        "query_id": query_id, "profile": {"cancer_type": "LUAD", "biomarkers": []}, "status": "insufficient_evidence" if reasons else "suggestion",
        "reasons": reasons, "leading_set": [] if reasons else ["platinum"], "missing": [{"site": site, "reason": "offline"} for site in missing_sites],
    }


def build_packets(missing_sites: list[str]) -> JsonObject:
    """A missing site has the bound 20, and each other one sends 10 patients. The officer has paused s9."""
    states = {site: "missing" if site in missing_sites else "refused" if site == "s9" else "included" for site in SITES}
    return {
        "created_at": CREATED_AT, "sites": [{"site": site, "state": state, "catalog_bound": 20 * (state == "missing")} for site, state in states.items()],
        "packets": [{"site": site, "patient_count": 10, "release_id": f"{site}-release"} for site, state in states.items() if state == "included"],
    }


def build_request(operation: str, query_id: str, body: JsonObject, status: int = 200) -> JsonObject:
    return {"op": operation, "id": query_id, "to": "c0", "start": START, "end": START + 200, "status": status, "sha256": query_id, "body": body}


class Example:
    """The query "first" escalates while s1 is down, and its follow-up "further" is a suggestion, as is the consultation "consulted"."""

    def __init__(self) -> None:
        self.answers = {"first": build_answer("first", ["evidence_coverage"], ["s1"])} | {name: build_answer(name, [], []) for name in ("further", "consulted")}
        self.packets = {"first": build_packets(["s1"]), "further": build_packets([]), "consulted": build_packets([])}
        self.states: list[JsonObject] = [{"state": "pending", "message": ""}, {"state": "changed", "message": "", "query_id": "further"}]
        self.consulted_answer = build_answer("consulted", [], []) | {"profile": {"cancer_type": "LUAD"}}
        self.requests = [build_request("submit", "first", {}, 503), build_request("foreign-read", "first", {}, 403)]
        self.audit_rows = [
            {"kind": "replay" if index else "release", "query_hash": hashlib.sha256(name.encode()).hexdigest()[:32], "release_id": "s0-release"}
            for index, name in enumerate(self.answers)]
        self.silence: JsonObject = {"start": START - 5000, "end": START - 500, "sites": ["s1"], "loses_audit_rows": True}
        self.events: list[tuple[str, Any]] = [("policy", {"site": "s9", "start": START - 1, "end": START + 6000}), ("end", {})]

    def add_answer(self, query_id: str) -> None:
        self.answers[query_id], self.packets[query_id] = build_answer(query_id, [], ["s0"]), build_packets(["s0"])

    def add_limited_answers(self, count: int) -> None:
        for index in range(count):
            self.add_answer(f"{LIMIT_ID_PREFIX}{index}")

    def lose_healthy_site(self, reason: str, down_site_bound: int) -> None:
        """Make "first" lack the healthy s2 too."""
        self.answers["first"], self.packets["first"] = build_answer("first", [reason], ["s1", "s2"]), build_packets(["s1", "s2"])
        self.packets["first"]["sites"][1]["catalog_bound"] = down_site_bound

    def delay_request_by_fault(self) -> None:
        self.requests[0]["end"] = START + 5000
        self.events.append(("fault", {"name": "pause-coordinators", "nodes": ["c0"], "start": START, "end": START + 4000}))

    def list_violated_checks(self) -> list[str]:
        requests = [
            *self.requests, build_request("consult", "consulted", {"exact": {"answer": self.consulted_answer}}),
            *(build_request("follow-up", "first", state) for state in self.states),
            *(build_request("final-read", query_id, answer) for query_id, answer in self.answers.items()),
            *(build_request("packets", query_id, packets) for query_id, packets in self.packets.items())]
        record = Record({"s0": self.audit_rows})
        record.add_events([*(("exchange", request | {"body": json.dumps(request["body"])}) for request in requests), ("silence", self.silence), *self.events])
        return sorted(check_promises(record).violations)


Change = Callable[[Example], object]

VIOLATIONS: list[tuple[str, Change]] = [
    ("record/complete", lambda e: e.events.pop()),
    ("node/exit", lambda e: e.events.append(("failure", {"check": "node/exit", "description": "s3 exited by itself"}))),
    ("request/status", lambda e: e.requests[0].update(status=500)),
    ("request/deadline", lambda e: e.requests[0].update(end=START + 3200)),
    ("request/changed", lambda e: e.requests.append(build_request("read", "consulted", e.answers["consulted"]) | {"sha256": "other"})),
    ("request/packets", lambda e: e.packets.pop("further")),
    ("access/hospital", lambda e: e.requests[1].update(status=200, body=e.answers["first"])),
    ("access/limit", lambda e: e.add_limited_answers(DAILY_PROFILE_LIMIT + 1)),
    ("consultation/saved", lambda e: e.consulted_answer.update(leading_set=["taxane"])),
    ("consultation/saved", lambda e: e.answers.pop("consulted")),
    ("follow-up/order", lambda e: e.states.insert(1, e.states[1] | {"query_id": "consulted"})),
    ("follow-up/order", lambda e: e.states.insert(0, e.states[1])),
    ("follow-up/order", lambda e: e.states[1].update(state="none")),
    ("follow-up/kept", lambda e: setattr(e, "states", [{"state": "none", "message": "No follow-up was requested."}])),
    ("follow-up/pending", lambda e: e.states.pop()),
    ("follow-up/pending", lambda e: e.states[1].update(state="expired")),
    ("follow-up/saved", lambda e: e.states[1].update(query_id="unsaved")),
    ("follow-up/saved", lambda e: e.answers["further"]["profile"].update(stage="IV")),
    ("follow-up/state", lambda e: e.states[1].update(state="unchanged")),
    ("site/invalid", lambda e: e.answers["first"]["missing"][0].update(reason="invalid_reply")),
    ("site/needless", lambda e: e.silence.update(end=START - 1100)),
    ("site/needless", lambda e: e.lose_healthy_site("evidence_coverage", 7)),
    ("site/needless", lambda e: e.lose_healthy_site("site_coverage", 20)),
    ("site/needless", lambda e: e.lose_healthy_site("decisive_site_missing", 0)),
    ("site/paused", lambda e: e.packets["further"]["sites"][9].update(state="abstained")),
    ("audit/row", lambda e: e.audit_rows.pop()),
    ("audit/once", lambda e: e.audit_rows[1].update(kind="release")),
]

# The nearest cases that the promises allow.
PERMITTED_CHANGES: list[Change] = [
    lambda e: None,
    lambda e: e.add_limited_answers(DAILY_PROFILE_LIMIT),
    lambda e: e.lose_healthy_site("evidence_coverage", 8),
    lambda e: e.lose_healthy_site("decisive_site_missing", 4),
    lambda e: (e.audit_rows.pop(), e.silence.update(sites=["s0", "s1"], end=START + 1)),
    lambda e: e.delay_request_by_fault(),
]


class ChecksTest(unittest.TestCase):
    def test_each_violation_fails_only_its_check(self) -> None:
        for index, (check, change) in enumerate(VIOLATIONS):
            with self.subTest(index=index, check=check):
                change(example := Example())
                self.assertEqual(example.list_violated_checks(), [check])

    def test_permitted_records_pass(self) -> None:
        for index, change in enumerate(PERMITTED_CHANGES):
            with self.subTest(index=index):
                change(example := Example())
                self.assertEqual(example.list_violated_checks(), [])
