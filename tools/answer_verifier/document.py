"""The parts of the section "The answer document" that all method versions share."""

import json
import re
from collections.abc import Callable
from datetime import datetime, timedelta
from itertools import pairwise
from typing import Any

JsonObject = dict[str, Any]

HEARD_STATES = ("included", "abstained")
SITE_STATES = (*HEARD_STATES, "refused", "missing")
ESCALATION_MESSAGE = "insufficient evidence, escalate"


def check_sites(document: JsonObject) -> None:
    """Raise ValueError unless each site is listed once, and each included site has one packet."""
    names = [site["site"] for site in document["sites"]]
    for previous, name in pairwise(names):
        if name <= previous:
            raise ValueError(f"site {name} is repeated or out of order")
    included = [site["site"] for site in document["sites"] if site["state"] == "included"]
    if [packet["site"] for packet in document["packets"]] != included:
        raise ValueError("the sites of packets differ from the sites whose state is included")


def format_time(time: datetime) -> str:
    return time.isoformat() + "Z"


def build_query_members(document: JsonObject) -> JsonObject:
    return {key: document[key] for key in ("query_id", "created_at", "profile")}


def build_gather_members(document: JsonObject, site_coverage: float, evidence_coverage: float) -> JsonObject:
    """Return the members of the answer from warnings to closed_by."""
    return {
        "warnings": document["warnings"],
        "coverage": {"site": site_coverage, "evidence": evidence_coverage, "required_site": 0.8, "required_evidence": 0.9},
        "closed_by": document["closed_by"],
    }


def build_site_members(document: JsonObject, get_bound: Callable[[JsonObject], int]) -> JsonObject:
    """Return the members of the answer from evidence_age to missing."""
    sites = document["sites"]
    by_state = {state: [site for site in sites if site["state"] == state] for state in SITE_STATES}
    members: JsonObject = {}
    if import_times := [site["imported_at"] for site in by_state["included"]]:
        oldest, newest = (format_time(datetime(1970, 1, 1) + timedelta(seconds=select(import_times))) for select in (min, max))
        members["evidence_age"] = {"oldest": oldest, "newest": newest}
    members["regions"] = []
    for region in sorted({site["region"] for site in sites}):
        states = [site["state"] for site in sites if site["region"] == region]
        members["regions"].append({"region": region, "enrolled": len(states), **{s: states.count(s) for s in SITE_STATES}})
    members["included"] = [{key: packet[key] for key in ("site", "evidence_version")} for packet in document["packets"]]
    members["abstained"] = [site["site"] for site in by_state["abstained"]]
    for state in ("refused", "missing"):
        members[state] = [
            {**{key: site[key] for key in ("site", "region", "reason")}, "may_hold_cases": get_bound(site) > 0}
            for site in by_state[state]
        ]
    return members


def render_json(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(f"{render_json(key)}:{render_json(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(render_json, value)) + "]"
    if isinstance(value, str):
        escaped = value.replace("\\", "\\\\").replace('"', '\\"')
        return '"' + re.sub("[\x00-\x1f<>&]", lambda match: f"\\u{ord(match[0]):04x}", escaped) + '"'
    if isinstance(value, float):
        return f"{value:.6f}".rstrip("0").rstrip(".")
    return json.dumps(value)
