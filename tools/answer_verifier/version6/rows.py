"""The section Rows of method-6-answer.md."""

from ..document import JsonObject
from ..pooling import round_to_step
from .figures import build_figures
from .sums import Column, sum_packets
from .texts import format_row_note
from .verdict import Verdict


def choose_position(verdict: Verdict, t: int) -> JsonObject:
    """Return the member rank or reason of the row of therapy t."""
    rules = verdict.rules
    if t in verdict.options and verdict.members:
        return {"rank": 1 if t in verdict.members else verdict.options.index(t) + 1}
    therapies_by_reason = {
        "no_clear_benefit": verdict.options,
        "objection": rules.objected,
        "few_patients": rules.rankable,
        "partner_not_ranked": rules.eligible,
    }
    reasons = (reason for reason, therapies in therapies_by_reason.items() if t in therapies)
    return {"reason": next(reasons, rules.therapies[t].standing)}


def build_row(verdict: Verdict, t: int, other_columns: dict[str, Column]) -> JsonObject:
    sums = verdict.model.sums
    inputs = sums.inputs
    therapy = inputs.therapies[t]
    with_finding = build_figures(sums.finding, t, inputs.uses_life_tables) if sums.has_finding_figures(t) else {}
    in_line = build_figures(sums.line, t, inputs.uses_life_tables) if sums.line[t].has_figures else {}
    is_finding_basis = bool(with_finding) and (
        not in_line or in_line["count_only"] or not with_finding["count_only"] or verdict.is_by_findings
    )
    column = sums.finding if is_finding_basis else sums.line
    optional_members = {
        "note": format_row_note(verdict, t),
        "targeted": therapy.is_targeted,
        "condition": therapy.unconfirmed_finding,
        "basis": "with_finding" if is_finding_basis else "in_line",
        "with_finding": with_finding,
        "in_line": in_line,
        "other_endpoints": [
            {"endpoint": endpoint, **build_figures(other, t)}
            for endpoint, other in other_columns.items() if other[t].has_figures
        ],
    }
    return {
        "therapy": therapy.name,
        **build_figures(column, t),
        "tied_with_leader": t in verdict.members[1:],
        **choose_position(verdict, t),
        "combination_share": round_to_step(column[t].combined / max(column[t].exact, 1), 10),
        **({"drugs": therapy.drugs} if inputs.is_regimen_level else {}),
        **{name: value for name, value in optional_members.items() if value},
    }


def build_rows(verdict: Verdict) -> tuple[list[JsonObject], list[JsonObject]]:
    """Return the members ranking and unranked."""
    sums = verdict.model.sums
    other_columns = {
        endpoint: sum_packets(sums.inputs, group.packets)
        for endpoint, group in sums.coverage.other_endpoints.items() if group.is_covered and group.sites >= 3
    }
    option_rows = [build_row(verdict, t, other_columns) for t in verdict.options]
    others = [t for t in sums.inputs.indexes if sums.is_shown(t) and t not in verdict.options]
    other_rows = [build_row(verdict, t, other_columns) for t in others]
    other_rows.sort(key=lambda row: -int(row["patient_count"]))
    return (option_rows, other_rows) if verdict.members else ([], option_rows + other_rows)
