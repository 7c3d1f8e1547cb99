"""The checks of a record that promisecheck lacks. README.md states each promise."""

import collections
import hashlib

from clinicians import LIMIT_ID_PREFIX
from events import JsonObject
from record import GATHER_MS, Packets, Record

REQUIRED_SITE_COVERAGE = 0.8
REQUIRED_EVIDENCE_COVERAGE = 0.9
MIN_PACKET_COUNT = 3
DAILY_PROFILE_LIMIT = 150
# The 3 s of a request, and 0.1 s for the recorder's threads.
RESPONSE_TIMEOUT_MS = 3100
# A site can still count as failed for this long after it is ready.
RECOVERY_MARGIN_MS = 1000
# A crash loses the audit rows of replays from this long before it.
AUDIT_SYNC_MS = 1200


class Results:
    def __init__(self) -> None:
        self.case_counts: collections.Counter[str] = collections.Counter()
        self.violations: dict[str, list[str]] = {}

    def require(self, check: str, is_met: bool, *details: object) -> None:
        self.case_counts[check] += 1
        if not is_met:
            self.violations.setdefault(check, []).append(" ".join(map(str, details)))


def list_overlapping(periods: list[JsonObject], start: int, end: int) -> list[JsonObject]:
    return [period for period in periods if period["start"] <= end and start <= period["end"]]


def check_requests(record: Record, results: Results) -> None:
    faults, digests = [fault for fault in record.list_events("fault") if "name" in fault], collections.defaultdict(set)
    for request in record.requests:
        operation, query_id, status = request["op"], request["id"], request["status"]
        allowed_statuses = (0, 403, 503) if operation == "foreign-read" else (0, 200, 404, 429, 503) if operation != "follow-up" else (0, 200, 503)
        results.require("access/hospital" if operation == "foreign-read" else "request/status", status in allowed_statuses, request)
        is_at_faulty_node = any(request["to"] in fault["nodes"] for fault in list_overlapping(faults, request["start"], request["end"]))
        if operation in ("submit", "consult") and not is_at_faulty_node:
            results.require("request/deadline", request["end"] - request["start"] <= RESPONSE_TIMEOUT_MS, request)
        if operation in ("read", "final-read") and status == 200:
            digests[query_id].add(request["sha256"])
            results.require("request/changed", len(digests[query_id]) == 1, query_id)
        for part_id, part in request.get("answers", {}).items():
            results.require("consultation/saved", part == record.answers.get(part_id), query_id, part_id)
    for query_id, answer in record.answers.items():
        results.require("request/packets", query_id in record.packets, query_id)
        results.require("site/invalid", all(site["reason"] != "invalid_reply" for site in answer["missing"] or ()), query_id)
    if any(request["id"].startswith(LIMIT_ID_PREFIX) for request in record.requests):
        saved_count = sum(query_id.startswith(LIMIT_ID_PREFIX) for query_id in record.answers)
        results.require("access/limit", saved_count <= DAILY_PROFILE_LIMIT, f"one requester has {saved_count} answers to distinct profiles")


def check_follow_ups(record: Record, results: Results) -> None:
    """The recorder reads a follow-up only after a 200 for its request, and never twice at once."""
    states: dict[str, list[JsonObject]] = collections.defaultdict(list)
    for request in record.requests:
        if request["op"] == "follow-up":
            states[request["id"]] += [request["state"]] if "state" in request else []
    for query_id, history in states.items():
        for earlier, later in zip(history, history[1:]):
            is_kept = (earlier["state"], earlier.get("query_id")) == (later["state"], later.get("query_id"))
            results.require("follow-up/order", is_kept or earlier["state"] == "pending" and later["state"] != "none", query_id, earlier, later)
        results.require("follow-up/kept", all(state["message"] != "No follow-up was requested." for state in history), query_id)
        results.require("follow-up/pending", bool(history) and history[-1]["state"] not in ("pending", "expired"), query_id, history[-1:])
        if history and history[-1]["state"] in ("changed", "unchanged"):
            first, further = record.answers.get(query_id), record.answers.get(history[-1]["query_id"])
            results.require("follow-up/saved", bool(first and further and first["profile"] == further["profile"]), query_id)
            if first and further:
                is_changed = set(first["leading_set"] or ()) != set(further["leading_set"] or ())
                results.require("follow-up/state", is_changed == (history[-1]["state"] == "changed"), query_id, history[-1])


def is_escalation_explained(reasons: list[str], packets: Packets, healthy_sites: set[str]) -> bool:
    """Return whether the query would also escalate if healthy_sites, which are missing, had replied."""
    other_sites = [site for site in packets.unheard_sites if site["site"] not in healthy_sites]
    healthy_holder_count = sum(site["site"] in healthy_sites and site["catalog_bound"] > 0 for site in packets.unheard_sites)
    heard_count = packets.patient_count - packets.incomplete_count
    unheard_count = sum(site["catalog_bound"] for site in other_sites) + packets.unsent_count + packets.incomplete_count
    return (
        "site_coverage" in reasons and packets.site_count - len(other_sites) < REQUIRED_SITE_COVERAGE * packets.site_count
        or "evidence_coverage" in reasons and heard_count < REQUIRED_EVIDENCE_COVERAGE * (heard_count + unheard_count)
        or "decisive_site_missing" in reasons and unheard_count > 0
        or packets.packet_count + healthy_holder_count < MIN_PACKET_COUNT)


def check_escalations(record: Record, results: Results) -> None:
    for query_id, packets in record.packets.items():
        answer, end = record.answers.get(query_id, {}), packets.start + GATHER_MS
        if {"site_coverage", "evidence_coverage", "decisive_site_missing"}.isdisjoint(answer.get("reasons") or ()):
            continue
        silences = list_overlapping(record.list_events("silence"), packets.start - RECOVERY_MARGIN_MS, end)
        silenced_sites = {site for silence in silences for site in silence["sites"]}
        healthy_sites = {site["site"]: site["reason"] for site in answer["missing"] or () if site["site"] not in silenced_sites}
        fault_names = [fault["name"] for fault in list_overlapping(record.list_events("fault"), packets.start - GATHER_MS, end) if "name" in fault]
        is_explained = not healthy_sites or is_escalation_explained(answer["reasons"], packets, set(healthy_sites))
        results.require("site/needless", is_explained, query_id, "at", packets.start, answer["reasons"], "near", fault_names, "lacks", healthy_sites)


def check_pauses(record: Record, results: Results) -> None:
    for pause in record.list_events("policy"):
        for query_id, packets in record.packets.items():
            if pause["start"] < packets.start and packets.start + GATHER_MS < pause["end"]:
                results.require("site/paused", any(site["site"] == pause["site"] for site in packets.unheard_sites), query_id, pause)


def check_audit_logs(record: Record, results: Results) -> None:
    for site, rows in record.audit_rows.items():
        logged_packets = {(row["query_hash"], row["release_id"]) for row in rows}
        crashes = [silence for silence in record.list_events("silence") if silence["loses_audit_rows"] and site in silence["sites"]]
        for query_id, packets in record.packets.items():
            if site in packets.release_ids and not list_overlapping(crashes, packets.start, packets.start + GATHER_MS + AUDIT_SYNC_MS):
                query_hash = hashlib.sha256(query_id.encode()).hexdigest()[:32]
                results.require("audit/row", (query_hash, packets.release_ids[site]) in logged_packets, query_id, site)
        for release_id, row_count in collections.Counter(row["release_id"] for row in rows if row["kind"] == "release").items():
            results.require("audit/once", row_count == 1, site, release_id)


def check_promises(record: Record) -> Results:
    results = Results()
    results.require("record/complete", bool(record.list_events("end")), "the recorder did not finish")
    for failure in record.list_events("failure"):
        results.require(failure["check"], False, failure["description"])
    for check in (check_requests, check_follow_ups, check_escalations, check_pauses, check_audit_logs):
        check(record, results)
    return results
