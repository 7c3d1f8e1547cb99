"""The section "Valid documents" of method-6.md."""

from math import sqrt

from ..document import JsonObject
from ..layout import CASE_MIX, check_value
from ..validation import (
    check_counts, check_created_at, check_release_id, check_rules_version, check_sections, is_ascending,
    require_condition,
)
from . import layout
from .encoding import render_json
from .inputs import FINDING_ROLES, Inputs, Packet


def compute_std_errors(packet: JsonObject) -> list[float]:
    std_errors = []
    for responders, non_responders in zip(packet["responders"], packet["non_responders"]):
        a = max(responders, 0) + 1
        b = max(non_responders, 0) + 1
        s = a + b
        std_errors.append(max(int(1000 * sqrt(a / s * b / s / (s + 1)) + 0.5), 1) / 1000)
    return std_errors


def check_life_table(packet: Packet) -> None:
    for t, counts in packet.given.items():
        remaining = counts.courses
        for at_risk, events in zip(counts.at_risk, counts.events):
            if not 0 <= events <= at_risk <= remaining:
                raise ValueError(f"therapy {t} has {events} events and {at_risk} at_risk, of {remaining} courses")
            remaining = at_risk - events
    course_count = sum(counts.at_risk[0] for counts in packet.given.values())
    require_condition(course_count >= 3, f"the life table has {course_count} courses, expected at least 3")


def check_packet(packet: Packet, therapy_count: int) -> None:
    members = packet.members
    details = members["details"]
    expected_indexes = [] if packet.noise_variance else list(packet.given)
    require_condition([detail[0] for detail in details] == expected_indexes, f"details must list {expected_indexes}")
    length = 10 if packet.has_life_table else 4
    require_condition(all(len(detail) == length for detail in details), f"an item of details lacks {length} numbers")
    case_mix = {name: [0] * therapy_count for name in CASE_MIX}
    for t, *values in details:
        for name, value in zip(CASE_MIX, values):
            case_mix[name][t] = value
    check_release_id(members)
    check_counts(members | case_mix, packet.noise_variance, therapy_count)
    check_sections(members, therapy_count)
    if packet.has_life_table:
        check_life_table(packet)
    if members["std_error"] != (expected := compute_std_errors(members)):
        raise ValueError(f"std_error is {members['std_error']}, expected {expected}")


def check_result_lists(lists: JsonObject, enrolled: set[str], path: str) -> None:
    for index, item in enumerate(lists["reasons"]):
        item_layout = layout.ABSTAINED_RESULT if item["state"] == "abstained" else layout.UNHEARD_RESULT
        check_value(item, item_layout, f"{path}.reasons[{index}]")
    remaining = enrolled
    for name in layout.RESULT_LISTS:
        sites = [item["site"] for item in lists[name]]
        is_valid = is_ascending(sites) and remaining.issuperset(sites)
        require_condition(is_valid, f"{path}.{name} has a site that is repeated, out of order or not enrolled")
        remaining = remaining.difference(sites)


def check_listed_results(document: JsonObject, inputs: Inputs) -> None:
    require_condition(is_ascending(inputs.sites), "a site of sites is repeated or out of order")
    for site in document["sites"]:
        identity = {name: site[name] for name in layout.SITE}
        check_value(identity, layout.SITE, f"site {site['site']}")
        listed = inputs.find_listed_result(site["site"])
        expected = identity | {"state": listed.state}
        if listed.reason:
            expected["reason"] = listed.reason
        if not listed.is_heard:
            expected["catalog_bound"] = listed.bound
        require_condition(render_json(site) == render_json(expected), f"sites has {site}, expected {expected}")


def check_withheld_bounds(inputs: Inputs) -> None:
    for roles in (FINDING_ROLES, ("borrowed",)):
        results = [result for stratum in inputs.list_strata(*roles) for result in stratum.results.values()]
        bound = sum(result.bound for result in results if result.reason == "withheld")
        patient_count = sum(result.packet.patient_count for result in results if result.packet)
        require_condition(20 * bound <= patient_count, f"the withheld bounds total over 5% of {patient_count} patients")


def check_therapies(document: JsonObject) -> None:
    therapies = document["decision_inputs"]["therapies"]
    names = document["therapies"]
    require_condition(0 < len(set(names)) == len(names) <= 64, "therapies does not have 1 to 64 distinct names")
    require_condition(all(therapy["standing"] for therapy in therapies), "a standing is empty")
    require_condition([therapy["name"] for therapy in therapies] == names, "decision_inputs has other therapies")
    drugs = [therapy.get("drugs", []) for therapy in therapies]
    if document["decision_inputs"]["regimen_level"]:
        require_condition(document.get("drugs") == drugs, "decision_inputs has other drugs than the document")
    else:
        require_condition("drugs" not in document and not any(drugs), "the document has drugs without regimen_level")


def check_strata(document: JsonObject) -> None:
    """Raise ValueError unless decision_inputs describes the profiles."""
    matched = document["matched_profile"]
    endpoint = document["profile"]["endpoint"]
    require_condition(len(document["strata"]) <= 11, f"strata has {len(document['strata'])} items, expected at most 11")
    strata = [{"role": "own", "profile": matched}, *document["strata"]]
    expected_strata = [
        {"role": stratum["role"], "line": stratum["profile"].get("line", 0), "endpoint": stratum["profile"]["endpoint"]}
        for stratum in strata
    ]
    expected = {
        "endpoint": endpoint,
        "has_cancer_type": "cancer_type" in matched,
        "has_findings": bool(matched["biomarkers"]),
        "has_stage": "stage" in matched,
        "regimen_level": matched.get("therapy_level") == "regimen",
        "strata": expected_strata,
    }
    for name, value in expected.items():
        require_condition(document["decision_inputs"][name] == value, f"decision_inputs.{name} must be {value}")
    for stratum in expected_strata:
        is_valid = (stratum["endpoint"] != endpoint) == (stratum["role"] == "other_endpoint")
        require_condition(is_valid, f"the role {stratum['role']} cannot have the endpoint {stratum['endpoint']}")


def check_document(document: JsonObject, packets_bytes: bytes) -> None:
    """Raise ValueError unless document, as parsed from packets_bytes, is valid."""
    check_value(document, layout.DOCUMENT, "document")
    is_canonical = render_json(document).encode() == packets_bytes
    require_condition(is_canonical, "the packets document has a repeated member, or another encoding of a value")
    check_created_at(document)
    check_rules_version(document)
    check_therapies(document)
    check_strata(document)
    enrolled = {site["site"] for site in document["sites"]}
    for index, lists in enumerate([document, *document["strata"]]):
        check_result_lists(lists, enrolled, f"stratum {index}")
        for members in lists["packets"]:
            try:
                check_packet(Packet(members), len(document["therapies"]))
            except ValueError as error:
                raise ValueError(f"packet of {members['site']} in stratum {index}: {error}") from error
    inputs = Inputs(document)
    check_listed_results(document, inputs)
    check_withheld_bounds(inputs)
