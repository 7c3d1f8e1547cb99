"""The sections Warnings and Texts of method-4.md, with the texts of method 5."""

from collections.abc import Iterable, Iterator

from ..document import JsonObject
from ..notes import list_final_caveats
from ..pooling import to_millionths
from .decision import Decision, Therapy, Veto
from .figures import Row
from .result import Result

HEADLINE_WARNING_CODES = ("endpoint_not_recorded", "endpoint_partly_recorded", "dimension_not_recorded", "shared_patients", "unlisted_standard")
ESCALATION_WARNING_CODES = ("single_site_therapy", "resistance_variant")
MEMBER_WARNING_CODES = {4: ("prerequisite_unconfirmed", "resistance_variant"), 5: ("prerequisite_unconfirmed", "resistance_variant", "caution")}
LOWER_BOUND_PREFIXES = {4: "", 5: "At least "}
STRATUM_ADVICE = "State the stage and the line."
BOUND_MEMBER_NOTE = "It was given mainly or only in some of these patients' stages or lines, and is suggested only for those. " + STRATUM_ADVICE

DIMENSION_NAMES: dict[str, str] = {"therapy_level": "regimens", "after": "earlier lines", "ecog": "ECOG"}


def join_texts(texts: Iterable[str]) -> str:
    return " ".join(filter(None, texts))


def join_names(therapies: Iterable[Therapy]) -> str:
    *others, last = (t.name for t in therapies)
    return f"{', '.join(others)} and {last}" if others else last


def describe_needed_finding(t: Therapy) -> str:
    return f"Enter the result for {t.unstated_finding}: without it, courses of {t.name} in patients with that alteration are left out."


def generate_figure_warnings(result: Result, decision: Decision) -> Iterator[JsonObject]:
    if result.equal_packets:
        message = f"{result.equal_packets} sites sent equal counts, which chance can hardly explain: they may share patients, who then count several times."
        yield {"code": "shared_patients", "message": message}
    for t in result.therapies:
        if t.index in decision.rankable and t.index in result.fit.observed and result.fit.sites[t.index] < 2:
            message = f"Only one site gave {t.name}, so it has no figures and cannot be suggested."
            yield {"code": "single_site_therapy", "therapy": t.name, "message": message}
    if decision.veto and decision.veto.kind in ("lone row", "required") and decision.veto.therapy.index in decision.rankable:
        name = decision.veto.therapy.name
        message = f"Too few of the matching patients received {name}. A broader profile may have enough."
        yield {"code": "therapy_needs_more_patients", "therapy": name, "message": message}


def count_abstentions(document: JsonObject, reason: str) -> int:
    return sum(site["state"] == "abstained" and site.get("reason") == reason for site in document["sites"])


def generate_warnings(result: Result) -> Iterator[JsonObject]:
    document = result.document
    count, site_count = count_abstentions(document, "endpoint_not_recorded"), len(document["sites"])
    endpoint = document["profile"]["endpoint"]
    message = f"The endpoint {endpoint} is not recorded at {count} of the {site_count} sites, so another endpoint may find more patients."
    if 2 * count > site_count:
        yield {"code": "endpoint_not_recorded", "message": message}
    elif count > 0 and result.decision is None:
        yield {"code": "endpoint_partly_recorded", "message": message}
    prefix = LOWER_BOUND_PREFIXES[document["method_version"]] if count > 0 else ""
    count = count_abstentions(document, "dimension_not_recorded")
    if 2 * count > site_count:
        names = " or ".join(name for member, name in DIMENSION_NAMES.items() if member in document["profile"])
        yield {"code": "dimension_not_recorded", "message": f"{prefix}{count} of the {site_count} sites do not record {names}."}
    if result.decision:
        yield from generate_figure_warnings(result, result.decision)
    needed_findings: set[str] = set()
    for t in result.therapies:
        if "therapy_level" in document["profile"] and t.unstated_finding in needed_findings:
            continue
        if t.unstated_finding and t.excluding > 0 and len(document["packets"]) >= 3:
            needed_findings.add(t.unstated_finding)
            yield {"code": "finding_needed", "therapy": t.name, "gene": t.unstated_finding, "message": describe_needed_finding(t)}
    yield from document["warnings"]


def describe_foreign_row(decision: Decision, t: Therapy) -> str:
    if t.index not in decision.foreign:
        return ""
    return f"No site reports a course of it in {decision.evidence.document['patient_block']}, so its rate comes from other cancer types."


def describe_combination(decision: Decision, t: Therapy) -> str:
    is_barred = t.index in decision.eligible - decision.rankable - decision.foreign
    if companions := [decision.therapies[b] for b in sorted(decision.companions[t.index])]:
        if is_barred:
            return f"It was most often given together with {join_names(companions)}, in regimens that do not suit this patient."
        return f"It was most often given together with {join_names(companions)}."
    if is_barred and t.add_on:
        return "It is only added to another therapy, and the records show none that can be ranked."
    if is_barred:
        return "It was mostly given in combinations that do not suit this patient."
    return "It was mostly given in combination." if 2 * t.combined > t.exact and t.drugs is None else ""


def describe_limit(result: Result, ranking: list[Row]) -> str:
    name, counts = ranking[0].therapy.name, ranking[0].count_members
    if result.equal_packets:
        return "some patients may count several times"
    if result.disagree:
        return "the sites disagree strongly"
    if ranking[0].therapy.index in result.fit.confined:
        return f"{name} was given in only some of the stages, lines or cancer types of these patients, and may act differently in the others"
    if result.lacks_own_rates:
        return f"too few of these patients have the cancer type {result.document['patient_block']}, so the rates are those of all matching types"
    scarcest = min((row for row in ranking if row.tier != 2), key=lambda row: int(row.count_members["patient_count"]))
    if scarcest.count_members["patient_count"] < 20:
        return f"only about {scarcest.count_members['patient_count']} patients received {scarcest.therapy.name}"
    if counts["patient_count"] < 100:
        return f"only about {counts['patient_count']} patients received {name}"
    if counts["site_count"] < 10:
        return f"only {counts['site_count']} sites gave {name}"
    if ranking[-1].tier != 2:
        return "no eligible alternative has enough patients for figures"
    if result.leading_probability < 0.95:
        return "another therapy may be as good in similar patients"
    return "these are observed rates, not a randomized comparison"


def list_members(ranking: list[Row]) -> list[Therapy]:
    """Return the therapies of leading_set."""
    return [row.therapy for row in ranking if row.tier != 2]


def describe_suggestion(result: Result, decision: Decision, ranking: list[Row]) -> str:
    first, *others = members = list_members(ranking)
    if result.selection.is_tentative:
        verb, subject = "is a tentative suggestion", "it"
    elif any(t.index not in decision.companions[first.index] for t in others):
        verb, subject = "are suggested as a set, in no certain order", "one of them"
    elif others:
        verb, subject = "are suggested together, as they were given", "this combination, or a part of it,"
    else:
        verb, subject = "is suggested", "it"
    sentences = [
        f"{join_names(members)} {verb}: {subject} is at least {to_millionths(result.leading_probability) // 10000}% likely to be "
        f"the best eligible option or within 2 points of it; the answer is no surer because {describe_limit(result, ranking)}."
    ]
    for t in members:
        if text := join_texts([t.note if t.required_for else "", describe_combination(decision, t), BOUND_MEMBER_NOTE if t.index in decision.bound else ""]):
            sentences.append(f"{t.name}: {text}")
    for t in (decision.therapies[index] for index in sorted(decision.avoided)):
        sentences.append(f"{t.name} may be as good or better, but is left out of that comparison: {t.objection}.")
    return join_texts(sentences)


def describe_veto(decision: Decision, veto: Veto) -> tuple[str, str]:
    """Return the cause and the explanation."""
    t = veto.therapy
    if veto.kind == "required":
        if t.index in decision.rankable:
            obstacle = "too few of the matching patients received"
        elif t.index in decision.eligible:
            obstacle = "was given in combinations that do not suit this patient"
        else:
            obstacle = "these counts cannot rank"
        return f"{t.required_for} calls for {t.name}, which {obstacle}", t.note
    if veto.kind == "unstated target":
        return f"most matching patients have an alteration of {t.unstated_finding}, which the profile does not state", describe_needed_finding(t)
    if veto.kind == "lone row":
        return f"{t.name} is the only eligible therapy with figures, and few patients received it", ""
    if veto.kind == "objection":
        return f"{t.name} {veto.verb}, but {t.objection}", ""
    if veto.kind == "uncovered strata":
        cause = f"{t.name} {veto.verb}, but was given in only some of these patients' stages or lines, and no therapy is shown to be best in the others"
        return cause, STRATUM_ADVICE
    if veto.kind == "unstated rival":
        return f"many matching patients did better with {t.name}, so enter the result for its target {t.unstated_finding}", ""
    if veto.winner:
        return f"{t.name} {veto.verb} by survival, which includes the effect of later therapies, but {veto.winner.name} did better at 6 months", ""
    targeted = join_names(decision.therapies[index] for index in sorted(decision.targeted))
    return f"survival includes the effect of later therapies, so it cannot put {t.name} ahead of the targeted {targeted}", ""


def describe_missing_benefit(result: Result, decision: Decision) -> str:
    """Return the CAUSE of an escalation without a veto."""
    if barred := (decision.targeted & result.fit.shown) - decision.rankable:
        name = result.therapies[min(barred)].name
        return f"the targeted {name} was given in combinations that do not suit this patient, and no other therapy is shown to be as good"
    if not decision.ranked:
        return "none of the therapies with figures suits this patient"
    if len(decision.ranked) == 1:
        name = result.therapies[decision.ranked[0]].name
        return f"{name} is the only eligible therapy with figures, and the evidence does not show it to be better than an alternative"
    return "the evidence does not show any eligible therapy, or small set of them, to be better than the others"


def describe_result(result: Result, ranking: list[Row]) -> str:
    decision = result.decision
    if decision is None:
        return "Insufficient evidence, escalate."
    if ranking:
        return describe_suggestion(result, decision, ranking)
    cause, explanation = describe_veto(decision, decision.veto) if decision.veto else (describe_missing_benefit(result, decision), "")
    return join_texts([f"No therapy is suggested: {cause}.", explanation])


def is_in_headline(warning: JsonObject, leading_set: list[str], method_version: int) -> bool:
    if warning["code"] in HEADLINE_WARNING_CODES:
        return True
    if not leading_set:
        return warning["code"] in ESCALATION_WARNING_CODES
    return warning["code"] in MEMBER_WARNING_CODES[method_version] and warning.get("therapy") in leading_set


def build_headline(result: Result, ranking: list[Row], warnings: list[JsonObject]) -> str:
    document, leading_set = result.document, [t.name for t in list_members(ranking)]
    repeated = [warning["message"] for warning in warnings if is_in_headline(warning, leading_set, document["method_version"])]
    texts = [describe_result(result, ranking), *repeated]
    if "too_few_sites" in result.reasons and any(site["state"] == "abstained" and "reason" not in site for site in document["sites"]):
        texts.append("Fewer than 3 sites sent counts, but the abstaining sites may hold matching patients, each too few to release.")
    if result.disagree and not ranking:
        texts.append("The sites disagree strongly.")
    if result.decision and result.fit.own_type:
        texts.append(f"The rates are estimated for {document['patient_block']}, and the counts cover all matching cancer types.")
    return join_texts(texts + list_final_caveats(document, result.could_change, bool(ranking), result.unsent.caveat))
