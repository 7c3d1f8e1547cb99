"""The warnings that follow from a profile and from the rows of its answer."""

from collections.abc import Iterator
from itertools import groupby
from typing import NamedTuple

from .assessment import Row
from .biomarker import Biomarker, find_matchable_criterion
from .cancer_types import load_cancer_types
from .component_assessment import assess_component, assess_regimen, is_maintenance
from .evaluation import Evaluation, evaluate_components, format_match_advice
from .patient import Patient
from .regimens import find_regimen_list
from .rules import Rule, list_rules
from .sources import TABLES, find_first, join_alternatives
from .therapies import Therapy


class RuleWarning(NamedTuple):
    code: str
    therapy: str
    gene: str
    message: str


def generate_target_warnings(e: Evaluation, is_ranked: bool) -> Iterator[RuleWarning]:
    name, patient, unreflected = e.therapy.name, e.patient, "which is only in the context, so this answer does not reflect it."
    if e.selected or e.component.is_class and (e.without_row or e.standard):
        for gene in e.therapy.target_genes:
            if any(finding.alters([gene]) for finding in patient.context) and not any(finding.alters([gene]) for finding in patient.biomarkers):
                yield RuleWarning("target_gene_in_context", name, gene, f"{name} targets {gene}, {unreflected} {format_match_advice(gene)}")
    has_other_target = e.selected and not e.target.alters(e.therapy.target_genes) and not any(map(e.is_related_to, patient.biomarkers))
    if not e.component.target_genes or not (has_other_target or e.is_implied):
        return
    assessment = assess_component(e)
    if has_other_target and assessment.standing != "failed":
        yield RuleWarning("target_gene_in_context", name, e.target.gene, f"{name} is given for {e.target}, {unreflected} {format_match_advice(e.target)}")
    elif assessment.is_target_presumed and not is_ranked:
        gene = assessment.unstated_finding
        advice = f"Its courses with a recorded alteration are not counted. Query again with the {gene} result as a matched biomarker."
        yield RuleWarning("target_unconfirmed", name, gene, f"{name} targets {gene}, which is usually altered in this cancer type. {advice}")


def describe_exemption(e: Evaluation, resistance: Rule, finding: Biomarker, therapies: list[Therapy]) -> str:
    """Return "", or a clause that names the therapies in which a partner of resistance targets finding."""
    def overcomes_resistance(partner: Evaluation) -> bool:
        return any(member.is_named_in(resistance.partners) for member in partner.component.members) and partner.is_selected_by(finding)

    candidates = (t for t in therapies if t.has_drug(resistance.partners) and (e.component.is_class or set(t.drugs) & set(e.component.members)))
    names = join_alternatives([t.name for t in candidates if any(map(overcomes_resistance, evaluate_components(t, e.patient)))])
    return names and f", except {'together with' if e.component.is_class else 'in'} {names}"


def generate_component_warnings(e: Evaluation, is_ranked: bool, therapies: list[Therapy]) -> Iterator[RuleWarning]:
    name, findings = e.therapy.name, e.patient.findings
    yield from generate_target_warnings(e, is_ranked)
    for finding in findings if e.standard or any(map(e.is_related_to, findings)) else []:
        rules = (rule for rule in e.component.resistances if rule.names_finding(finding) or finding.is_codon and rule.can_name_finding(finding))
        if resistance := find_first(rules, lambda rule: e.patient.meets(rule) and e.therapy.meets(rule)):
            drugs = f"some or all {name} drugs" if e.component.is_class else e.component.format_name()
            message = f"{finding} is a known cause of resistance to {drugs}{describe_exemption(e, resistance, finding, therapies)}."
            yield RuleWarning("resistance_variant", name, finding.gene, message)
    if e.is_ruled_out():
        message = f"{name} is not ranked: it requires {e.therapy.join_prerequisites()}, which the profile contradicts."
        yield RuleWarning("prerequisite_not_met", name, "", message)
    elif is_ranked and (result := e.find_unconfirmed_finding(e.indicated)):
        yield RuleWarning("prerequisite_unconfirmed", name, "", f"{name} needs {result}, which the profile does not state. Add the result as a finding.")


def list_untried_standards(patient: Patient) -> list[Rule]:
    standards = (use for use in list_rules("use") if use.is_preferred or use.is_later_standard and patient.meets_conditions(use))
    return [use for use in standards if patient.has_type(use) and not any(map(use.covers_drug, patient.failed_drugs))]


def describe_standard(patient: Patient, finding: Biomarker) -> str:
    """Return "" unless finding selects a standard of care that has not failed."""
    uses = [use for use in list_untried_standards(patient) if use.names_finding(finding)]
    if not uses:
        return ""
    is_for_later_lines = not patient.is_pretreated and all(use.is_for_later_lines for use in uses)
    return f"{finding} has a standard therapy{' for later lines' if is_for_later_lines else ''}"


def find_regimen_for(patient: Patient, finding: Biomarker) -> str:
    """Return the first listed regimen that the rules allow for finding, if the rows are classes, or ""."""
    for regimen in [] if patient.is_regimen_level else find_regimen_list(patient.matched_type).regimens:
        has_use = any(use.names_finding(finding) for component in regimen.components for use in component.uses)
        if has_use and Row(regimen, patient).assessment.standing == "targeted":
            return regimen.name
    return ""


class WarningBuilder:
    def __init__(self, patient: Patient, therapies: list[Therapy]) -> None:
        self.patient, self.therapies = patient, therapies
        self.evaluations = {therapy: evaluate_components(therapy, patient) for therapy in therapies}
        self.components = [e for evaluations in self.evaluations.values() for e in evaluations]
        self.unselecting = [finding for finding in patient.findings if not any(e.selected and e.is_selected_by(finding) for e in self.components)]

    def list_therapy_warnings(self, ranked_names: list[str]) -> list[RuleWarning]:
        warnings: list[RuleWarning] = []
        for e in self.components:
            is_ranked = e.therapy.name in ranked_names
            for warning in generate_component_warnings(e, is_ranked, self.therapies):
                # Many regimens share a drug or a target, so the first unranked one stands for all.
                is_covered = e.therapy.is_regimen and not is_ranked and any((other.code, other.gene) == (warning.code, warning.gene) for other in warnings)
                if not is_covered and warning not in warnings:
                    warnings.append(warning)
        return warnings

    def generate_unlisted_standards(self) -> Iterator[RuleWarning]:
        for finding in self.unselecting:
            if standard := describe_standard(self.patient, finding):
                name = find_regimen_for(self.patient, finding)
                clause = f", such as {name}, that only a comparison of regimens includes." if name else " that this network does not compare."
                yield RuleWarning("unlisted_standard", "", finding.gene, standard + clause)

    def generate_unranked_standards(self, names: list[str], absence: str) -> Iterator[RuleWarning]:
        """Warn of each finding with an untried standard of care, if none of names is for it."""
        for finding in self.patient.findings:
            if not any(use.can_name_finding(finding, self.patient.findings) for use in list_untried_standards(self.patient)):
                continue
            selected = {t: e for t, evaluations in self.evaluations.items() if (e := find_first(evaluations, lambda e: e.is_selected_by(finding)))}
            if any(therapy.name in names for therapy in selected):
                continue
            if allowed := find_first(selected, lambda therapy: assess_regimen(self.evaluations[therapy]).standing == "targeted"):
                if standard := describe_standard(self.patient, finding):
                    yield RuleWarning("unlisted_standard", allowed.name, finding.gene, f"{standard}, such as {allowed.name}, and {absence}.")
            elif maintenance := find_first(selected.values(), is_maintenance):
                message = f"With {finding}, {maintenance.therapy.name} can follow a response as maintenance, which this answer does not compare."
                yield RuleWarning("unlisted_standard", "", finding.gene, message)

    def is_untargeted(self, finding: Biomarker, has_ranking: bool) -> bool:
        # A marker such as MSI or PD-L1 predicts the response to a therapy without being its target.
        if not finding.is_alteration or finding.gene in (*TABLES["markers"], "CD274") or any(e.is_related_to(finding) for e in self.components):
            return False
        is_major = finding.gene in TABLES["driver_genes"] or any(finding.gene in therapy.target_genes for therapy in self.therapies)
        is_about_patient = any(rule.is_about_patient and rule.names_finding(finding) for rule in list_rules("negative_predictor"))
        has_selecting_variant = any(other.gene == finding.gene and other not in self.unselecting for other in self.patient.findings)
        return (has_ranking or is_major) and not is_about_patient and not has_selecting_variant

    def generate_profile_warnings(self, has_ranking: bool) -> Iterator[RuleWarning]:
        patient = self.patient
        for gene, findings in groupby((finding for finding in patient.biomarkers if self.is_untargeted(finding, has_ranking)), lambda finding: finding.gene):
            message = f"None of the compared therapies targets {gene}. A targeted drug or trial may exist outside this comparison."
            if name := find_regimen_for(patient, next(findings)):
                message = f"None of the drug classes in this answer targets {gene}. A comparison of regimens includes {name}."
            yield RuleWarning("no_targeted_therapy", "", gene, message)
        if (code := patient.cancer_type) in TABLES["ambiguous_codes"]:
            name, _ = load_cancer_types()[code]
            yield RuleWarning("ambiguous_code", "", "", f"{code} is read as OncoTree's {name}. If another cancer is meant, write its name.")
        for finding in patient.context:
            if (criterion := find_matchable_criterion(finding)) in patient.biomarkers:
                yield RuleWarning("broader_match", "", finding.gene, f"Cases cannot be matched on {finding}, so they were matched on {criterion}.")

    def generate_warnings(self, ranked_names: list[str], leader_names: list[str], shown_names: list[str] | None) -> Iterator[RuleWarning]:
        """shown_names is None, or holds the therapies with figures in an escalation that missing sites have not caused."""
        yield from self.list_therapy_warnings(ranked_names)
        yield from self.generate_unlisted_standards()
        if ranked_names:
            yield from self.generate_unranked_standards(ranked_names, "the ranking includes none")
        yield from self.generate_profile_warnings(bool(ranked_names))
        for therapy, evaluations in self.evaluations.items():
            if therapy.target_genes and therapy.name in leader_names and not any(e.is_related_to(b) for e in evaluations for b in self.patient.findings):
                message = f"{therapy.name} targets {' or '.join(therapy.target_genes)}, and the profile states no such alteration."
                yield RuleWarning("target_unconfirmed", therapy.name, "", message + " Its patients may have been selected by another finding.")
        if shown_names is not None:
            yield from self.generate_unranked_standards(shown_names, "this answer has no figures for one")
