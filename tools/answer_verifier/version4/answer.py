"""The section "The answer document" of method-4.md."""

from operator import itemgetter

from ..document import ESCALATION_MESSAGE, JsonObject, build_gather_members, build_query_members, build_site_members, check_sites
from ..notes import list_notes
from ..pooling import round_to_step
from ..status import check_withheld
from .constants import METHODS
from .decision import Decision, Therapy
from .figures import Row, build_rows
from .result import Result
from .texts import build_headline, describe_combination, describe_foreign_row, generate_warnings, join_texts, list_members

OFFSET_NOTE = (
    "To protect patients, rates are rounded and have a random offset, which can exceed 10 points where patients or sites are few. "
    "The intervals allow for it."
)


def get_unranked_reason(decision: Decision, t: Therapy) -> str:
    if t.index in decision.rankable:
        return "no_clear_benefit"
    if t.index in decision.foreign:
        return "other_cancer"
    return "partner_not_ranked" if t.index in decision.eligible else t.standing


def build_row_members(decision: Decision, row: Row, position: int) -> JsonObject:
    t, (lower, upper) = row.therapy, row.compute_interval()
    members = {"therapy": t.name, "response_rate": row.response_rate, "lower": lower, "upper": upper, **row.count_members, "tied_with_leader": row.tier == 1}
    if row.tier is None:
        members["reason"] = get_unranked_reason(decision, t)
    else:
        members["rank"] = position if row.tier == 2 else 1
    members["combination_share"] = round_to_step(t.combined / max(t.exact, 1), 10)
    if t.drugs is not None:
        members["drugs"] = t.drugs
    if note := join_texts([t.note, describe_foreign_row(decision, t), describe_combination(decision, t)]):
        members["note"] = note
    return members


def build_table(decision: Decision | None, rows: list[Row]) -> list[JsonObject]:
    return [build_row_members(decision, row, position) for position, row in enumerate(rows, 1)] if decision else []


def build_answer(document: JsonObject) -> JsonObject:
    """Return the answer without its last member, packets_sha256."""
    check_sites(document)
    check_withheld(document)
    result = Result(document)
    (ranking, unranked), warnings = build_rows(result), list(generate_warnings(result))
    headline = build_headline(result, ranking, warnings)
    return {
        **build_query_members(document),
        "status": "suggestion" if ranking else "insufficient_evidence",
        "leading_set": [t.name for t in list_members(ranking)],
        "tentative": result.selection.is_tentative,
        "leading_probability": result.leading_probability,
        "not_matched": document["not_matched"],
        "message": headline if ranking else ESCALATION_MESSAGE,
        "headline": headline,
        "reasons": result.reasons,
        "ranking": build_table(result.decision, ranking),
        "unranked": build_table(result.decision, unranked),
        "notes": list_notes(document, result.decision is not None, OFFSET_NOTE),
        "withheld": [row.therapy.name for row in unranked if ranking and row.response_rate > ranking[0].response_rate],
        "separation": result.classify_separation(len(ranking)),
        "reordered_within_sites": False,
        "reversal_possible": ["sites"] if result.disagree else [],
        "missing_could_change_top": result.could_change,
        **build_gather_members(document | {"warnings": warnings}, result.coverage.site, result.coverage.evidence),
        **build_site_members(document, itemgetter("catalog_bound")),
        "withheld_site_count": len(document["withheld"]),
        "method": METHODS[document["method_version"]],
    }
