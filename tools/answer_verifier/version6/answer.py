"""The sections Members and Strata of method-6-answer.md."""

from ..document import ESCALATION_MESSAGE, JsonObject, build_gather_members, build_query_members, build_site_members
from ..version4.numerics import log
from .answer_warnings import list_warnings
from .constants import METHOD
from .decision import Decision
from .figures import round5
from .inputs import DECIDING_ROLES, Inputs, Stratum
from .rows import build_rows
from .scores import USUAL_Z
from .texts import format_headline, list_notes
from .verdict import Verdict


def build_stratum_summary(decision: Decision, stratum: Stratum) -> JsonObject:
    group = decision.coverage.get_group(stratum)
    is_used = decision.verdict is not None and group.is_covered
    packets = list(stratum.packets.values()) if is_used and len(stratum.packets) >= 3 else []
    needs_life_tables = decision.inputs.uses_life_tables and stratum.role in DECIDING_ROLES
    return {
        "role": stratum.role,
        **({"line": stratum.line} if stratum.line else {}),
        "endpoint": stratum.endpoint,
        "used": is_used,
        "site_count": len(packets),
        "patient_count": round5(sum(packet.patient_count for packet in packets)),
        "unsent_site_count": sum(result.unsent > 0 for result in stratum.results.values()),
        "sites_without_life_table": sum(needs_life_tables and not packet.has_life_table for packet in packets),
        "evidence_coverage": group.coverage,
        "profile": stratum.profile,
    }


def assess_suggestion(verdict: Verdict | None) -> tuple[bool, str]:
    """Return the members tentative and separation."""
    if verdict is None or verdict.leader is None:
        return False, "none"
    difference, deviation = verdict.compare_leader(verdict.leader)
    counts = verdict.model.sums.finding[verdict.leader]
    is_clear = verdict.members == [verdict.top] and counts.sure >= 100 and counts.sites >= 10 and difference <= log(0.6)
    return -difference / deviation <= USUAL_Z, "clear" if is_clear else "close"


def build_answer(document: JsonObject) -> JsonObject:
    """Return the answer without packets_sha256."""
    decision = Decision(Inputs(document))
    verdict = decision.verdict
    coverage = decision.coverage
    is_tentative, separation = assess_suggestion(verdict)
    headline = format_headline(decision, is_tentative)
    ranking, unranked = build_rows(verdict) if verdict else ([], [])
    therapies = decision.inputs.therapies
    listed_packets = [result.packet.members for result in coverage.listed if result.packet]
    return {
        **build_query_members(document),
        "status": "suggestion" if ranking else "insufficient_evidence",
        "message": headline if ranking else ESCALATION_MESSAGE,
        "headline": headline,
        "reasons": decision.reasons,
        "leading_set": [therapies[t].name for t in verdict.members] if verdict else [],
        "options": [therapies[t].name for t in verdict.options] if verdict else [],
        "tentative": is_tentative,
        "leading_probability": 0.9 if is_tentative else 0.95 if ranking else 0,
        "not_matched": document["decision_inputs"]["not_matched"],
        "ranking": ranking,
        "unranked": unranked,
        "notes": list_notes(decision),
        "withheld": [
            row["therapy"] for row in unranked
            if ranking and not row["count_only"] and row["response_rate"] > ranking[0]["response_rate"]
        ],
        "separation": separation,
        "reordered_within_sites": False,
        "reversal_possible": [],
        "missing_could_change_top": decision.missing_could_change_top,
        "warnings": list_warnings(decision) + document["warnings"],
        "coverage": build_gather_members(document, coverage.site, coverage.finding.coverage)["coverage"],
        "strata": [build_stratum_summary(decision, stratum) for stratum in decision.inputs.strata],
        "closed_by": document["closed_by"],
        **build_site_members(document | {"packets": listed_packets}, lambda site: int(site["catalog_bound"])),
        "withheld_site_count": sum(result.reason == "withheld" for result in coverage.listed),
        "method": METHOD,
    }
