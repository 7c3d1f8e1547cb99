"""The section Texts of method-6-answer.md, apart from the warnings."""

from .. import notes
from .decision import Decision
from .verdict import Verdict

ENDPOINT_NOTES = notes.ENDPOINT_NOTES | {
    "alive_12m": "A rate is the share of patients alive 12 months after the start, "
    "which includes the effect of later therapies.",
}
OBSERVATION_NOTE = (
    "Rates are as observed. Patients were not randomized, so a difference is no proof of benefit. "
    "The verdict compares therapies within each site and line, so it can differ from the order of the rates."
)
OFFSET_NOTE = (
    "To protect patients, counts and rates are rounded, and rates have a random offset, which the intervals allow for. "
    "Under 20 patients, read only the count."
)
CAUSES = {
    "site_coverage": "too few sites were heard",
    "evidence_coverage": "sites that may hold over a tenth of the matching patients did not send their counts",
    "decisive_site_missing": "the evidence is sparse, and counts that sites did not send could decide it",
    "too_few_sites": "fewer than 3 sites have enough comparable patients to release counts",
    "too_few_patients": "too few comparable patients received any one therapy",
}


def list_notes(decision: Decision) -> list[str]:
    figure_notes = [ENDPOINT_NOTES[decision.inputs.endpoint], OBSERVATION_NOTE, OFFSET_NOTE]
    return [*(figure_notes if decision.verdict else []), notes.PRIVACY_NOTE]


def join_names(verdict: Verdict, therapies: list[int]) -> str:
    names = [verdict.model.therapies[t].name for t in therapies]
    *first_names, last_name = names if len(names) <= 4 else [*names[:4], "others"]
    return f"{', '.join(first_names)} and {last_name}" if first_names else last_name


def format_suggestion(verdict: Verdict, is_tentative: bool) -> str:
    text = join_names(verdict, verdict.members[:1])
    if verdict.shown_companions:
        text += f" with {join_names(verdict, verdict.shown_companions)}"
    text += " is a tentative suggestion: it is at least 90%" if is_tentative else " is suggested: it is at least 95%"
    text += " likely to have done better than the usual alternatives in comparable patients"
    return text + (f", and {join_names(verdict, verdict.tied)} may be as good" if verdict.tied else "")


def format_obstacle(verdict: Verdict) -> str:
    """Return the text that follows "No therapy is suggested: ", or "" in the last case of the table."""
    therapies = verdict.model.therapies
    if verdict.unmet is not None:
        call = f"{therapies[verdict.unmet].required_for} calls for {therapies[verdict.unmet].name}"
        if verdict.unmet in verdict.rules.rankable:
            return f"{call}, which too few comparable patients received"
        return f"{call}, which these records cannot assess for this patient"
    if verdict.rules.mostly_altered:
        finding = therapies[verdict.rules.mostly_altered[0]].unstated_finding
        return f"most matching patients have an alteration of {finding}, which the profile does not state"
    if verdict.rival is not None:
        rival = therapies[verdict.rival]
        return (
            f"many matching patients did better with {rival.name}, "
            f"so enter the result for its target {rival.unstated_finding}"
        )
    if verdict.top is not None and (b := verdict.rules.find_blocked_part(verdict.top)) is not None:
        block = therapies[b].objection
        if b not in verdict.rules.objected:
            block = f"needs {therapies[b].unconfirmed_finding}, which the profile does not state"
        if b != verdict.top:
            block = f"was given with {therapies[b].name}, and for that: {block}"
        return f"{therapies[verdict.top].name} did better than the usual alternatives, but {block}"
    return "" if verdict.options else "none that comparable patients commonly received suits this patient"


def format_escalation(verdict: Verdict) -> str:
    text = "No therapy is shown to be better than the usual alternatives"
    if obstacle := format_obstacle(verdict):
        text = f"No therapy is suggested: {obstacle}"
    if not verdict.options:
        return text
    if verdict.unmet is not None or verdict.rules.mostly_altered:
        text += "; comparable patients otherwise received "
    else:
        text += "; the usual option is " if len(verdict.options) == 1 else "; the options are "
    return text + join_names(verdict, verdict.options)


def format_headline(decision: Decision, is_tentative: bool) -> str:
    verdict = decision.verdict
    if verdict is None:
        return f"Insufficient evidence, escalate: {next(CAUSES[r] for r in decision.reasons if r in CAUSES)}."
    text = format_suggestion(verdict, is_tentative) if verdict.members else format_escalation(verdict)
    rules = verdict.rules
    S = [t for t in rules.rankable if rules.therapies[t].is_specific and t not in rules.objected]
    if S and set(S).isdisjoint(verdict.options) and verdict.unmet is None:
        text += f"; too few comparable patients received the targeted {join_names(verdict, S)}"
    if decision.missing_could_change_top:
        text += "; counts that sites did not send could change this"
    return text + "."


def format_row_note(verdict: Verdict, t: int) -> str:
    rules = verdict.rules
    therapy = rules.therapies[t]
    is_barred = t in rules.eligible and t not in rules.rankable
    sentences = [therapy.note]
    if t in rules.objected:
        sentences.append(f"It is no option for this patient: {therapy.objection}.")
    if therapy.unconfirmed_finding:
        sentences.append(f"It needs {therapy.unconfirmed_finding}, which the profile does not state.")
    if rules.companions[t]:
        ending = ", in regimens that do not suit this patient." if is_barred else "."
        sentences.append(f"It was most often given with {join_names(verdict, rules.companions[t])}{ending}")
    elif is_barred and therapy.is_add_on:
        sentences.append("It is only added to another therapy.")
    elif is_barred:
        sentences.append("It was mostly given in combinations that do not suit this patient.")
    if t in verdict.options:
        sentences.append(therapy.caution)
    note = " ".join(filter(None, sentences))
    if note.startswith("It "):
        return therapy.name + note.removeprefix("It")
    return note if not note or note.startswith(therapy.name) else f"{therapy.name}: {note}"
