"""The section "Valid documents" of method-5.md, which holds for the method versions up to 5."""

import json
import re
from collections.abc import Iterable, Sequence
from datetime import datetime
from itertools import pairwise
from math import sqrt
from typing import Any

from .document import JsonObject, format_time, render_json
from .layout import CASE_MIX, SECTION_NAMES, check_layout
from .pooling import compute_variance, round6

MAX_PATIENT_COUNT = 16777216
FIRST_VERSION_5_RULES = 14


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise ValueError(message)


def remove_whitespace(document_bytes: bytes) -> bytes:
    """Return a JSON text without the whitespace between its tokens. Raise ValueError if it is no JSON text."""
    json.loads(document_bytes.decode())
    return b"".join(re.findall(rb'"[^"\\]*(?:\\.[^"\\]*)*"|[^" \t\n\r]+', document_bytes))


def is_ascending(items: Iterable[Any]) -> bool:
    return all(a < b for a, b in pairwise(items))


def is_subsequence(items: Sequence[Any], sequence: Sequence[Any]) -> bool:
    return list(items) == [item for item in sequence if item in items]


def check_counts(counts: JsonObject, noise_variance: int, therapy_count: int) -> None:
    """Check the counts of a packet, a block or an earlier section."""
    arrays = [counts["responders"], counts["non_responders"], *(counts.get(name, [0] * therapy_count) for name in CASE_MIX)]
    require_condition(all(len(array) == therapy_count for array in arrays), f"an array by therapy does not have {therapy_count} items")
    patient_count, slack = counts["patient_count"], 50 * noise_variance
    require_condition(noise_variance > 0 or sum(arrays[0]) + sum(arrays[1]) >= patient_count, f"patient_count {patient_count} exceeds the courses")
    for t, (r, f, excess, overlap, combined) in enumerate(zip(*arrays)):
        if min(r, f) < -slack or r + f > patient_count + slack:
            raise ValueError(f"therapy {t} has {r} responders and {f} non_responders, with patient_count {patient_count}")
        e = 0 if noise_variance else r + f
        if not (0 <= overlap <= 16 * e and abs(excess) <= overlap + min(overlap, 1) and 0 <= combined <= e):
            raise ValueError(f"therapy {t} has excess {excess}, overlap {overlap} and combination_courses {combined}, with {e} exact courses")


def check_release_id(release: JsonObject) -> None:
    require_condition(bool(re.fullmatch("[0-9a-f]{32}", release["release_id"])), "release_id is not 32 lower-case hexadecimal digits")


def check_blocks(packet: JsonObject, therapy_count: int) -> None:
    blocks = packet["blocks"]
    codes = [block["cancer_type"].encode() for block in blocks]
    require_condition(len(blocks) <= 8, f"blocks has {len(blocks)} items, expected at most 8")
    require_condition(is_ascending([b"", *codes]) and max(map(len, codes)) <= 64, "a cancer_type is empty, over 64 bytes, repeated or out of order")
    for block in blocks:
        require_condition(block["patient_count"] >= 10, f"block {block['cancer_type']} has a patient_count below 10")
        check_counts(block, 0, therapy_count)
    patient_count, course_count = packet["patient_count"] - sum(block["patient_count"] for block in blocks), 0
    for t in range(therapy_count):
        r, f, combined = (packet[name][t] - sum(block[name][t] for block in blocks) for name in ("responders", "non_responders", "combination_courses"))
        require_condition(min(r, f, combined) >= 0 and combined <= r + f <= patient_count, f"the remainder of blocks has invalid counts of therapy {t}")
        course_count += r + f
    require_condition(patient_count == 0 or 3 <= patient_count <= course_count, f"blocks leave {patient_count} patients with {course_count} courses")


def check_sections(packet: JsonObject, therapy_count: int) -> None:
    therapies, noise_variance = range(therapy_count), packet["noise_variance"]
    require_condition(noise_variance == 0 or packet.keys().isdisjoint(("blocks", "partners", "excluded")), "noise excludes blocks, partners and excluded")
    if "blocks" in packet:
        check_blocks(packet, therapy_count)
    if "earlier" in packet:
        check_release_id(packet["earlier"])
        check_counts(packet["earlier"], noise_variance, therapy_count)
    partners, excluded, unpaid = (packet.get(name, []) for name in ("partners", "excluded", "unpaid_sections"))
    require_condition(is_ascending(triple[:2] for triple in partners), "a pair of partners is repeated or out of order")
    for a, b, count in partners:
        is_valid = a != b and a in therapies and b in therapies and 0 < count <= packet["responders"][a] + packet["non_responders"][a]
        require_condition(is_valid, f"the partners triple {[a, b, count]} is invalid")
    require_condition(is_subsequence(excluded, therapies), "excluded is no ascending list of therapies")
    require_condition(is_subsequence(packet.get("mostly_altered", []), excluded), "mostly_altered is no ascending part of excluded")
    require_condition(0 <= packet.get("unsent_bound", 0) <= MAX_PATIENT_COUNT - packet["patient_count"], "unsent_bound is out of range")
    absent_sections = [name for name in SECTION_NAMES if name.removeprefix("optional_") not in packet]
    require_condition(is_subsequence(unpaid, absent_sections), "unpaid_sections is out of order, or names a section that the packet has")


def compute_std_errors(packet: JsonObject) -> list[float]:
    return [round6(sqrt(compute_variance(max(r, 0) + 1, max(f, 0) + 1))) for r, f in zip(packet["responders"], packet["non_responders"])]


def check_packet(packet: JsonObject, therapy_count: int) -> None:
    check_release_id(packet)
    check_counts(packet, packet["noise_variance"], therapy_count)
    check_sections(packet, therapy_count)
    if packet["std_error"] != (expected := compute_std_errors(packet)):
        raise ValueError(f"std_error is {packet['std_error']}, expected {expected}")


def check_rules_version(document: JsonObject) -> None:
    match = re.fullmatch(r"([0-9]+)(\+[0-9a-f]{16})?", document["rules_version"])
    is_possible = match is not None and (document["method_version"] < 5 or int(match[1]) >= FIRST_VERSION_5_RULES)
    message = f"rules_version {document['rules_version']!r} is impossible under method {document['method_version']}"
    require_condition(is_possible, message)


def check_created_at(document: JsonObject) -> None:
    created_at = document["created_at"]
    rendered = format_time(datetime.strptime(created_at, "%Y-%m-%dT%H:%M:%SZ"))
    require_condition(rendered == created_at, f"created_at {created_at} lacks leading zeros")


def check_guidance(document: JsonObject) -> None:
    therapies = document["therapies"]
    require_condition(len(therapies) <= 64, f"therapies has {len(therapies)} items, expected at most 64")
    require_condition(len(set(therapies)) == len(therapies), "therapies has a repeated name")
    require_condition(all(document.get("standings", [])), "standings has an empty item")
    for name in ("drugs", "standings", "therapy_notes", "assessments"):
        require_condition(len(document.get(name, therapies)) == len(therapies), f"{name} does not have {len(therapies)} items")
    for name in ("excluded_therapies", "targeted_therapies", "off_target_therapies"):
        require_condition(is_subsequence(document.get(name, []), therapies), f"{name} does not list therapies in their order")
    if "rules_version" in document:
        check_rules_version(document)


def check_notes_are_used(document: JsonObject, answer: JsonObject) -> None:
    """Raise ValueError if therapy_notes has a note that answer, the recomputed one, cannot show."""
    row_names = {row["therapy"] for row in answer["ranking"] + answer.get("unranked", [])}
    for t, (name, note) in enumerate(zip(document["therapies"], document.get("therapy_notes", []))):
        is_required = "assessments" in document and "required_for" in document["assessments"][t]
        require_condition(not note or name in row_names or is_required and bool(row_names), f"therapy_notes has a note for {name}, which has no row")


def check_document(document: JsonObject, packets_bytes: bytes) -> None:
    """Raise ValueError unless document, as parsed from packets_bytes, is valid. The answer builders check the order of the sites, and withheld."""
    check_layout(document)
    require_condition(render_json(document).encode() == packets_bytes, "the packets document has a repeated member, or another encoding of a value")
    check_created_at(document)
    check_guidance(document)
    for packet in document["packets"]:
        try:
            check_packet(packet, len(document["therapies"]))
        except ValueError as error:
            raise ValueError(f"packet of {packet['site']}: {error}") from error
