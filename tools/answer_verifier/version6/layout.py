"""The members of a packets document of method 6, their order and their types, in the notation of ../layout.py."""

from ..document import JsonObject
from ..layout import BIOMARKERS, INT32, INT64, OUTCOMES, REASONS, RELEASE
from ..notes import ENDPOINT_NOTES
from ..status import UNKNOWN_BOUND
from .inputs import DECIDING_ROLES

YEAR_10000_UNIX_SECONDS = 253402300800
ENDPOINTS = tuple(ENDPOINT_NOTES)
ROLES = (*DECIDING_ROLES, "other_endpoint")
UNRECORDED_REASONS = ("endpoint_not_recorded", "dimension_not_recorded")
UNHEARD_REASONS = tuple(reason for reason in REASONS if reason not in (*UNRECORDED_REASONS, "withheld"))

MATCHED_MEMBERS: JsonObject = {
    "cancer_type?": str, "stage?": str, "line?": INT64, "endpoint": ENDPOINTS, "after?": str, "ecog?": str,
    "therapy_level?": str,
}
PROFILE: JsonObject = {
    **MATCHED_MEMBERS, "context?": BIOMARKERS, "prior_therapies?": [str], "qualifiers?": [str],
    "context_cancer_type?": str, "biomarkers": BIOMARKERS,
}
THERAPY: JsonObject = {
    "name": str, "drugs?": [str], "standing": str, "target_shared?": bool, "needs_match?": bool, "note?": str,
    "caution?": str, "required_for?": str, "unstated_finding?": str, "unconfirmed_finding?": str, "objection?": str,
    "objection_partners?": [str], "avoidable?": bool, "majority_sufficient?": bool, "add_on?": bool, "backbone?": bool,
    "continued_partners?": [str],
}
PACKET: JsonObject = {
    "site": str, **RELEASE, **OUTCOMES, "std_error": [float], "noise_variance": range(101), "details": [[INT32]],
    "partners?": [[INT32]], "excluded?": [INT32], "mostly_altered?": [INT32], "unsent_bound?": INT32,
}
RESULT_LISTS: JsonObject = {"reasons": [dict], "withheld": [{"site": str, "bound": range(3, 11)}], "packets": [PACKET]}
SITE: JsonObject = {"site": str, "region": str, "imported_at": range(YEAR_10000_UNIX_SECONDS)}
ABSTAINED_RESULT: JsonObject = {"site": str, "state": ("abstained",), "reason": UNRECORDED_REASONS}
UNHEARD_RESULT: JsonObject = {
    "site": str, "state": ("refused", "missing"), "reason": UNHEARD_REASONS, "catalog_bound": range(UNKNOWN_BOUND + 1),
}
DOCUMENT: JsonObject = {
    "query_id": str, "method_version": range(6, 7), "hospital": str, "created_at": str, "closed_by": str,
    "warnings": [{"code": str, "message": str, "therapy?": str, "gene?": str}],
    "profile": PROFILE, "matched_profile": PROFILE, "therapies": [str], "drugs?": [[str]], "rules_version": str,
    "decision_inputs": {
        "endpoint": ENDPOINTS, "has_cancer_type": bool, "has_findings": bool, "has_stage": bool, "regimen_level": bool,
        "therapies": [THERAPY], "strata": [{"role": ROLES, "line": INT64, "endpoint": ENDPOINTS}], "not_matched": [str],
    },
    "sites": [dict],
    **RESULT_LISTS,
    "strata": [{"role": ROLES, "profile": {**MATCHED_MEMBERS, "biomarkers": BIOMARKERS}, **RESULT_LISTS}],
}
