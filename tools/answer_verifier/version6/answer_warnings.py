"""The section Warnings of method-6-answer.md."""

from collections.abc import Iterator

from ..document import JsonObject
from ..pooling import sum_in_order
from ..status import UNKNOWN_BOUND
from .decision import Decision
from .inputs import DECIDING_ROLES, Inputs
from .verdict import Verdict


def build_warning(code: str, message: str, **subjects: str) -> JsonObject:
    return {"code": code, "message": message, **subjects}


def generate_site_warnings(decision: Decision) -> Iterator[JsonObject]:
    inputs = decision.inputs
    results = [inputs.strata[0].get_result(site) for site in inputs.sites]
    n = len(results)
    k = sum(result.reason == "endpoint_not_recorded" for result in results)
    if 2 * k > n or k > 0 and decision.verdict is None:
        yield build_warning(
            "endpoint_not_recorded" if 2 * k > n else "endpoint_partly_recorded",
            f"The endpoint {inputs.endpoint} is not recorded at {k} of the {n} sites, "
            "so another endpoint may find more patients.",
        )
    if k := sum(result.reason == "dimension_not_recorded" for result in results):
        yield build_warning(
            "dimension_not_recorded",
            f"{k} of the {n} sites do not record the regimens, earlier lines or ECOG that this profile needs, "
            "so their patients are not counted.",
        )
    for site, result in zip(inputs.sites, results):
        if result.bound >= UNKNOWN_BOUND:
            message = f"Site {site} was not heard and may hold any number of matching patients."
            yield build_warning("unbounded_site", message)


def generate_refusal_warnings(inputs: Inputs) -> Iterator[JsonObject]:
    deciding = inputs.list_strata(*DECIDING_ROLES)
    heard = [site for site in inputs.sites if inputs.find_listed_result(site).is_heard]
    for reason, cause in (
        ("budget_exhausted", "their disclosure budget is spent"),
        ("requester_limit", "their limit for this requester is reached"),
    ):
        if k := sum(any(stratum.get_result(site).reason == reason for stratum in deciding) for site in heard):
            message = f"{k} of the {len(inputs.sites)} sites count as heard, but refused some counts because {cause}."
            yield build_warning("counts_refused", message)


def generate_pool_warnings(verdict: Verdict) -> Iterator[JsonObject]:
    sums = verdict.model.sums
    if not sums.coverage.borrowed.is_covered:
        yield build_warning(
            "borrowed_stratum_omitted",
            "Too few of the patients in this line were heard, so the answer counts only those with the findings.",
        )
    if sums.inputs.uses_life_tables and sums.binary_sites > 0:
        yield build_warning(
            "life_tables_missing",
            f"{sums.binary_sites} of the {sums.pool_sites} contributing sites sent only the outcome at 6 months. "
            "They count in the verdict and the rates, and not in the curves.",
        )
    if sums.has_borrowed and verdict.model.finding_total < 20 and not verdict.is_by_findings:
        yield build_warning(
            "few_with_finding",
            "Under 20 patients with the findings were counted, "
            "so the figures of this line describe mostly patients without them.",
        )


def generate_therapy_warnings(verdict: Verdict) -> Iterator[JsonObject]:
    model = verdict.model
    names = [therapy.name for therapy in model.therapies]
    for t in verdict.options:
        if model.therapies[t].caution and t not in verdict.members:
            yield build_warning("caution", f"{names[t]}: {model.therapies[t].caution}", therapy=names[t])
    for t in verdict.options:
        if not model.sums.line[t].has_figures:
            message = f"Few patients received {names[t]} in this line, so its figures include other lines."
            yield build_warning("few_in_line", message, therapy=names[t])
    for t in model.rules.rankable:
        is_notable = model.therapies[t].is_specific or model.usage[t] >= 0.1 * sum_in_order(model.usage)
        if model.support_counts[t].sites == 1 and model.support[t] >= 5 and is_notable:
            message = f"Only one site gave {names[t]}, so it cannot be suggested."
            yield build_warning("single_site_therapy", message, therapy=names[t])
    if verdict.unmet is not None and verdict.unmet in model.rules.rankable:
        message = f"Too few of the matching patients received {names[verdict.unmet]}."
        yield build_warning("therapy_needs_more_patients", message, therapy=names[verdict.unmet])


def generate_finding_warnings(decision: Decision) -> Iterator[JsonObject]:
    reported = {""}
    for t, therapy in enumerate(decision.inputs.therapies):
        finding = therapy.unstated_finding
        if finding not in reported and decision.sums.excluding[t] > 0:
            reported.add(finding)
            message = (
                f"Enter the result for {finding}: without it, "
                f"courses of {therapy.name} in patients with that alteration are left out."
            )
            yield build_warning("finding_needed", message, therapy=therapy.name, gene=finding)


def list_warnings(decision: Decision) -> list[JsonObject]:
    warnings = list(generate_site_warnings(decision))
    if decision.verdict is None or not decision.coverage.borrowed.is_covered:
        warnings += generate_refusal_warnings(decision.inputs)
    if decision.verdict:
        warnings += [*generate_pool_warnings(decision.verdict), *generate_therapy_warnings(decision.verdict)]
    if decision.coverage.finding.sites >= 3:
        warnings += generate_finding_warnings(decision)
    return warnings
