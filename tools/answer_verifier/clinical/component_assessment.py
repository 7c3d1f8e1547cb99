"""The assessment of one component, and of the regimen that several of them form."""

from copy import copy

from .cohort import assess_cohort
from .drugs import find_listed_drugs
from .evaluation import Evaluation
from .regimens import find_regimen_list
from .rules import can_be, load_rule_file, names_prior
from .sources import find_first, join_alternatives, list_unique
from .standing import STANDINGS, Assessment

FAILED_NOTE = "It has already failed for this patient."
REGIMEN_ADVICE = "; a comparison of regimens separates them"


def describe_failure(e: Evaluation) -> str:
    component, patient = e.component, e.patient
    prior = find_first(patient.failed_drugs, lambda drug: any(member.drug_class == drug.drug_class for member in component.members))
    given = component.find_members(patient.failed_drugs.__contains__)
    if prior is None:
        return "A drug with the same target has already failed for this patient."
    if prior.is_unspecified and any(map(e.find_successors, component.orders)):
        return "Its class has already failed for this patient. Name the drug, because another one can follow some of them."
    if component.is_class or given == component.all_members:
        return FAILED_NOTE
    if given:
        return f"Its results include {component.join_names(given)}, which has already failed for this patient."
    if any(order.needs_history and names_prior(order.after, prior) and patient.meets(order) and not e.find_successors(order) for order in component.orders):
        return f"Its results are mostly those of a first drug of its class. To rank it, compare patients after {prior.name}."
    return "Its class has already failed for this patient."


def describe_exclusion(e: Evaluation) -> str:
    exclusion = e.find_exclusion()
    return f"Its results include {e.component.join_names(exclusion.covered)}, which is not for {exclusion.tumors}." if exclusion else ""


def is_unlisted(e: Evaluation) -> bool:
    """Return whether neither a use nor the regimen list of the cancer type declares that the component is given there."""
    drug_class, regimen_list = e.component.drug_class, find_regimen_list(e.patient.cancer_type)
    if e.selected or e.is_implied or any(use.cancer_types and not use.findings for use in e.uses) or not regimen_list.cancer_types:
        return False
    return drug_class not in regimen_list.classes and bool(find_listed_drugs(drug_class)) and drug_class not in load_rule_file().unrelated_classes


def set_requirement(assessment: Assessment, e: Evaluation, available: int, failed_names: list[str]) -> None:
    """Require the component if its available members follow a failed drug for a matched target, or if the finding of a preferred use is not matched."""
    is_targeted, names, priors = assessment.standing == "targeted", e.component.join_names(available), " and ".join(failed_names)
    if failed_names if is_targeted else e.is_preferred:
        assessment.required_for = str(e.target)
    if not is_targeted and e.is_preferred:
        assessment.append_note(f"It is given for {e.target}, which is not matched.")
    if is_targeted and not e.component.is_class:
        is_usual_successor = any(not order.needs_own_row and e.patient.has_failed(order.after) and e.find_successors(order) for order in e.component.orders)
        if failed_names and not is_usual_successor:
            assessment.standing, assessment.required_for = "eligible", ""
        elif not failed_names and e.is_first_choice:
            assessment.required_for = str(e.target)
            assessment.append_note(f"It is given for {e.target}.")
    if not assessment.is_rankable:
        return
    if priors and names:
        assessment.append_note(f"Of this class, only {names} can follow {priors}. Its results also include its other drugs.")
    elif e.patient.after in failed_names:
        assessment.append_note(f"It can follow {priors}.")
    elif priors:
        assessment.append_note(f"It can follow {priors}. Its results also include patients without that history.")
    elif names and is_targeted:
        assessment.append_note(f"Of this class, only {names} is for {e.target}.")


def list_barred_drugs(e: Evaluation, predicted: int) -> list[str]:
    """Return the drugs of a class that the counted patients can have had, and that have failed or that a negative predictor bars."""
    component, counted = e.component, e.with_cohort()
    present = component.all_members & ~counted.find_failed_members()[0] & ~counted.find_predicted_members(component.all_members)[0]
    names = component.list_names(predicted & present & e.indicated)
    for prior in e.patient.failed_drugs:
        is_related = prior.drug_class == component.drug_class and prior.drug_class not in load_rule_file().unrelated_classes
        if is_related and (component.find_members(lambda member: can_be(prior, member)) or 1) & present:
            names.append(prior.name)
    return list_unique(names)


def restrict_mixed_row(assessment: Assessment, e: Evaluation, available: int, predicted: int) -> None:
    """Object to a class with barred members. The members of a slot are interchangeable, so a caution names the available ones."""
    if e.component.is_class:
        if names := list_barred_drugs(e, predicted):
            assessment.objection = f"its results include {join_alternatives(names)}, which has failed or is barred for this patient{REGIMEN_ADVICE}"
    elif unavailable := e.indicated & ~available:
        if exclusion := describe_exclusion(e):
            assessment.append_caution(exclusion)
        elif not assessment.required_for:
            suitable, barred = e.component.join_names(available), e.component.join_names(unavailable)
            assessment.append_caution(f"Only {suitable} suits this patient, and the results also include {barred}.")


def ask_for_predicted_variant(assessment: Assessment, e: Evaluation, available: int) -> None:
    """Restrict the available members if a gene or a region of the profile can be the variant of a negative predictor."""
    patient = e.patient
    for predictor in e.negative_predictors:
        covered = predictor.covered & available
        for finding in patient.findings:
            variant, is_matched = predictor.find_possible_variant(finding, patient.findings), finding in patient.biomarkers
            if variant is None or not covered or not e.is_in_force(predictor) or is_matched and predictor.unless_matched:
                continue
            is_likely = finding.is_sequence_change or predictor.is_usual_variant or patient.has_qualifier(load_rule_file().resistance_terms)
            if not is_likely and any(use.covered & covered and use.can_name_finding(finding) for use in e.uses):
                continue
            if covered == available or e.component.is_class and not is_matched:
                assessment.objection = assessment.objection or f"{finding} can be a variant that is resistant to it, such as {variant}; enter the variant"
            else:
                names = join_alternatives(e.component.list_names(covered))
                assessment.append_caution(f"{finding} can be a variant that is resistant to {names}, such as {variant}. Enter the variant.")


def set_unstated_finding(assessment: Assessment, e: Evaluation) -> None:
    genes, implied = e.component.target_genes, e.patient.implied
    if assessment.standing not in ("eligible", "off_target") or e.selected or not genes:
        return
    is_usually_untargeted = implied and not e.is_implied and implied.findings[0].overlaps(genes)
    if not is_usually_untargeted and not any(finding.overlaps(genes) for finding in e.patient.findings):
        assessment.unstated_finding = " or ".join(e.therapy.target_genes)
    if implied and e.is_implied and e.is_target_rule_applied():
        assessment.unstated_finding = implied.findings[0].gene
        assessment.is_target_presumed = not implied.is_for_later_lines or e.patient.profile.get("line") != 1


def assess_available_members(e: Evaluation, available: int, predicted: int, failed_names: list[str]) -> Assessment:
    assessment = assess_cohort(e)
    if assessment.is_rankable and is_unlisted(e):
        note = "No listed regimen of this cancer type has a drug of its class."
        assessment = Assessment("off_target", note, is_majority_sufficient=True, is_unlisted=True)
    if assessment.is_rankable and (required := e.find_unmet_result(available, is_presumed=False)):
        note = f"Here it is given only for {required.tumors}, and the profile states no such result. If the tumor has one, add it."
        assessment = Assessment("off_target", note)
    else:
        set_requirement(assessment, e, available, failed_names)
    if assessment.is_rankable:
        assessment.unconfirmed_finding = e.find_unconfirmed_finding(available)
    if assessment.can_rank:
        restrict_mixed_row(assessment, e, available, predicted)
        ask_for_predicted_variant(assessment, e, available)
    assessment.append_note(describe_exclusion(e))
    set_unstated_finding(assessment, e)
    for combination in e.component.combinations:
        has_partner = e.therapy.has_drug(combination.partners) or combination.is_add_on and len(e.therapy.components) > 1
        if not available & ~combination.covered and e.patient.meets(combination) and not has_partner:
            assessment.is_add_on |= combination.is_add_on
            assessment.append_note(f"It is usually given together with {join_alternatives(combination.partners)}.")
    return assessment


def assess_component(e: Evaluation) -> Assessment:
    failed, failed_names = e.find_failed_members()
    predicted, predictor_note = e.find_predicted_members(e.indicated & ~failed)
    if not e.indicated & ~failed:
        assessment = Assessment("failed", describe_failure(e))
    elif e.is_ruled_out():
        assessment = Assessment("prerequisite_not_met", f"It requires {e.therapy.join_prerequisites()}, which the profile contradicts.")
    elif not e.uses and e.patient.cancer_type:
        assessment = Assessment("other_cancer", "It treats other cancer types or subtypes, so these patients may have received it for one of those.")
    elif not e.uses:
        assessment = Assessment("other_cancer", "It treats only some cancer types, and the profile names none.")
    elif available := e.indicated & ~failed & ~predicted:
        assessment = assess_available_members(e, available, predicted, failed_names)
    else:
        assessment = Assessment("negative_predictor", predictor_note, required_for=str(e.target) if e.is_preferred and e.find_exclusion() else "")
    assessment.is_backbone = e.is_backbone()
    return assessment


def is_maintenance(e: Evaluation) -> bool:
    """Return whether a negative predictor with is_maintenance is the only one that bars the component."""
    others = copy(e)
    others.negative_predictors = [rule for rule in e.negative_predictors if not rule.is_maintenance]
    return assess_component(e).standing == "negative_predictor" and assess_component(others).standing == "targeted"


def assess_part(e: Evaluation) -> Assessment:
    """Assess one of several components. A backbone is not continued against a negative predictor."""
    part = assess_component(e)
    if part.standing == "failed" and part.is_backbone:
        predicted, note = e.find_predicted_members(e.component.all_members)
        if predicted == e.component.all_members:
            part = Assessment("negative_predictor", note)
    part.note = part.note and f"{e.component.format_name()}: {part.note}"
    return part


def assess_regimen(evaluations: list[Evaluation]) -> Assessment:
    """Combine the assessments of a therapy's components. A failed backbone is ignored beside a new drug that is no add-on."""
    therapy = evaluations[0].therapy
    if therapy.is_remainder:
        return Assessment("unlisted_regimens", "It holds every course that matches no listed regimen, so it cannot be suggested.")
    if len(evaluations) == 1:
        assessment = assess_component(evaluations[0])
        if assessment.standing == "negative_predictor" and assessment.required_for and assessment.note.startswith("It "):
            assessment.note = therapy.name + assessment.note.removeprefix("It")
        return assessment
    parts = {e: part for e in evaluations if (part := assess_part(e)).standing != "failed" or not part.is_backbone}
    if len(parts) < len(evaluations) and all(e.is_add_on() for e in parts):
        return Assessment("failed", "Its main drugs have already failed for this patient.")
    regimen = copy(max(parts.values(), key=lambda part: STANDINGS.index(part.standing)))
    for part in parts.values():
        regimen.is_add_on &= part.is_add_on
        regimen.is_backbone &= part.is_backbone
        regimen.is_majority_sufficient &= part.can_rank
        if regimen.is_rankable:
            regimen.append_note(part.note)
            regimen.required_for = regimen.required_for or part.required_for
            regimen.unstated_finding = regimen.unstated_finding or part.unstated_finding
            regimen.unconfirmed_finding = regimen.unconfirmed_finding or part.unconfirmed_finding
        regimen.objection = regimen.objection or part.objection
        regimen.append_caution(part.caution)
    if not regimen.can_rank:
        regimen.objection = ""
    return regimen
