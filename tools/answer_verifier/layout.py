"""The members of a packets document, their order and their types, by method version."""

from typing import Any

from .document import SITE_STATES, JsonObject
from .notes import ENDPOINT_NOTES

# A layout is str, bool, float, a range of integers, a tuple of permitted strings, a list with the layout of each item,
# or a dict with the layout of each member. A member whose name ends with "?" may be absent, and is never empty, 0 or false.
INT32, INT64 = range(-2**31, 2**31), range(-2**63, 2**63)
YEAR_1_UNIX_SECONDS = -62135596800
ABSTENTION_REASONS = ("endpoint_not_recorded", "dimension_not_recorded", "withheld")
REASONS = (
    "budget_exhausted", "paused", "requester_limit", "offline", "late", "invalid_reply", "duplicate", "unavailable", "shed",
    *ABSTENTION_REASONS, "dimension_needs_import",
)
SECTION_NAMES = ("blocks", "earlier", "optional_blocks")

BIOMARKERS = [{"gene": str, "variant?": str}]
RELEASE: JsonObject = {"evidence_version": range(1, 2**64), "release_id": str}
OUTCOMES: JsonObject = {"patient_count": range(3, 16777217), "responders": [INT32], "non_responders": [INT32]}
CASE_MIX: JsonObject = {"excess": [INT32], "overlap": [INT32], "combination_courses": [INT32]}
SECTIONS: JsonObject = {
    "blocks?": [{"cancer_type": str, **OUTCOMES, **CASE_MIX}], "earlier?": {**RELEASE, **OUTCOMES, **CASE_MIX}, "partners?": [[INT32]],
    "excluded?": [INT32], "mostly_altered?": [INT32], "unsent_bound?": INT32,
}


def build_layout(method_version: int, has_drugs: bool) -> JsonObject:
    def include_from(first_version: int, members: JsonObject) -> JsonObject:
        return members if method_version >= first_version else {}

    profile = {
        "cancer_type?": str, "biomarkers": BIOMARKERS, "stage?": str, "line?": INT64,
        **include_from(2, {"endpoint": tuple(ENDPOINT_NOTES)}), "context?": BIOMARKERS, "prior_therapies?": [str],
        **include_from(4, {"qualifiers?": [str], "context_cancer_type?": str, "after?": str, "ecog?": str, "therapy_level?": str}),
    }
    assessment = {
        "required_for?": str, "unstated_finding?": str, "objection?": str, **include_from(5, {"objection_partners?": [str], "avoidable?": bool}),
        "majority_sufficient?": bool, "add_on?": bool, "backbone?": bool, "continued_partners?": [str],
    }
    version1_guidance = {"excluded_therapies": [str], "targeted_therapies": [str], "off_target_therapies": [str]}
    packet = {
        "site": str, **RELEASE, **OUTCOMES, "std_error": [float], "noise_variance": range(101),
        **include_from(2, CASE_MIX), **include_from(4, SECTIONS), **include_from(5, {"unpaid_sections?": [SECTION_NAMES]}),
    }
    return {
        "query_id": str, "method_version": INT64, "hospital": str, "created_at": str, "closed_by": str, "profile": profile, "therapies": [str],
        **include_from(4, {"drugs": [[str]]} if has_drugs else {}),
        **(include_from(2, {"standings": [str], "therapy_notes": [str], "single_stratum": bool}) or version1_guidance),
        **include_from(4, {"rules_version": str, "assessments": [assessment], "not_matched": [str], "patient_block?": str}),
        "warnings": [{"code": str, "therapy?": str, "gene?": str, "message": str}],
        "sites": [dict],
        **include_from(4, {"withheld": [{"site": str, "bound": INT32}]}),
        "packets": [packet],
    }


def build_site_layout(method_version: int, state: str) -> JsonObject:
    layout: JsonObject = {"site": str, "region": str, "imported_at": range(YEAR_1_UNIX_SECONDS, 2**63), "state": SITE_STATES}
    is_unheard = state in ("refused", "missing")
    if is_unheard:
        layout["reason"] = ("", *REASONS)
    elif state == "abstained" and method_version >= 4:
        layout["reason?"] = ABSTENTION_REASONS
    if is_unheard or method_version == 1:
        layout["catalog_bound"] = range(2**31)
    return layout


def check_value(value: Any, layout: Any, path: str) -> None:
    """Raise ValueError unless value has layout. path names value in the message."""
    if isinstance(layout, range):
        is_valid = type(value) is int and value in layout
    elif isinstance(layout, tuple):
        is_valid = value in layout
    else:
        is_valid = type(value) is (layout if isinstance(layout, type) else type(layout))
    if not is_valid:
        raise ValueError(f"{path} has the wrong type or is out of range: {value!r:.80}")
    if isinstance(layout, list):
        for index, item in enumerate(value):
            check_value(item, layout[0], f"{path}[{index}]")
    elif isinstance(layout, dict):
        members = {name.removesuffix("?"): member for name, member in layout.items() if not name.endswith("?") or value.get(name[:-1])}
        if list(value) != list(members):
            raise ValueError(f"{path} has the members {list(value)}, expected {list(members)}")
        for name, member in members.items():
            check_value(value[name], member, f"{path}.{name}")


def check_layout(document: JsonObject) -> None:
    method_version = document["method_version"]
    check_value(document, build_layout(method_version, "therapy_level" in document["profile"]), "document")
    for index, site in enumerate(document["sites"]):
        check_value(site, build_site_layout(method_version, site["state"]), f"document.sites[{index}]")
