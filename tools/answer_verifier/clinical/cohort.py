"""The standing of a component that no rule bars: whether the counted patients resemble the patient."""

from .biomarker import Biomarker, is_stated_normal, list_genes
from .evaluation import Evaluation
from .sources import find_first
from .standing import Assessment


def list_use_genes(e: Evaluation) -> list[str]:
    return list_genes(finding for use in e.uses for finding in use.findings)


def list_uncontrolled_genes(e: Evaluation, genes: list[str]) -> list[str]:
    """Return those of genes in which the counted patients can have an alteration that no matched biomarker asks for."""
    controlled = list_genes(e.patient.biomarkers) + (e.therapy.target_genes if e.is_target_rule_applied() else [])
    return [gene for gene in genes if gene not in controlled]


def find_untargeted(e: Evaluation, findings: list[Biomarker], genes: list[str]) -> Biomarker | None:
    """Return the first of findings that no use is for, although it alters one of genes or a use excepts it."""
    alterations = (finding for finding in findings if finding.is_alteration and not e.is_selected_by(finding))
    return find_first(alterations, lambda finding: finding.overlaps(genes) or any(use.is_in_set(finding, use.except_findings) for use in e.uses))


def describe_uncontrolled_genes(genes: list[str]) -> Assessment:
    note = f"Its results can include patients with an alteration of {' or '.join(genes)}, which the matched biomarkers do not exclude."
    return Assessment("other_variant", note)


def describe_target_rule(e: Evaluation, is_eligible: bool, genes: list[str]) -> Assessment:
    note = "" if list_uncontrolled_genes(e, genes) else f"Counted in patients without a recorded {' or '.join(genes)} alteration."
    return Assessment("eligible" if is_eligible else "off_target", note)


def assess_matched_target(e: Evaluation) -> Assessment:
    genes = list_uncontrolled_genes(e, e.component.target_genes)
    if genes and not any(finding.alters(e.component.target_genes) for finding in e.patient.findings):
        return describe_uncontrolled_genes(genes)
    return Assessment("targeted")


def assess_unmatched_target(e: Evaluation, genes: list[str], is_standard: bool) -> Assessment:
    if criterion := find_untargeted(e, e.patient.biomarkers, genes):
        return Assessment("eligible", f"Its results are of patients with {criterion}, who need not have a targeted variant.")
    is_excluded_by_sites = e.is_target_rule_applied() and e.target.overlaps(e.therapy.target_genes)
    return describe_target_rule(e, is_standard and not (e.is_preferred and is_excluded_by_sites), genes)


def assess_without_target(e: Evaluation, genes: list[str], is_standard: bool) -> Assessment:
    if not is_standard and (untargeted := find_untargeted(e, e.patient.findings, genes)):
        return Assessment("other_variant", f"It does not target {untargeted}.")
    if criterion := find_untargeted(e, e.patient.biomarkers, genes):
        return Assessment("eligible", f"Most drugs of this class do not target {criterion}.")
    if not is_standard and all(is_stated_normal(e.patient.findings, gene) for gene in genes):
        return Assessment("prerequisite_not_met", f"It targets {' or '.join(genes)}, for which the profile states a negative result.")
    if not e.is_implied and (uncontrolled := list_uncontrolled_genes(e, genes)):
        return describe_uncontrolled_genes(uncontrolled)
    return describe_target_rule(e, is_standard, genes)


def compare_targets(e: Evaluation, is_standard: bool) -> Assessment:
    other_variants: list[Biomarker] = []
    for criterion in e.patient.biomarkers:
        # Most patients who match criterion received the component for its first use that criterion can mean.
        if use := find_first(e.uses, lambda use: use.can_name_finding(criterion)):
            if e.patient.find_target(use):
                return assess_matched_target(e)
            other_variants = [finding for finding in e.patient.findings if finding.overlaps([criterion.gene])]
    if other_variants:
        return Assessment("other_variant", f"Its results include other variants and do not apply to {' and '.join(map(str, other_variants))}.")
    genes = e.component.target_genes or ([] if is_standard else list_use_genes(e))
    if not genes:
        return Assessment("eligible" if is_standard else "off_target")
    return (assess_unmatched_target if e.selected else assess_without_target)(e, genes, is_standard)


def assess_cohort(e: Evaluation) -> Assessment:
    assessment = compare_targets(e, bool(e.standard))
    if assessment.is_rankable:
        return assessment
    if e.without_row and not e.selected:
        names = e.component.join_names(e.without_row)
        return Assessment("off_target", f"Of this class, only {names} is for this variant, and the network does not list it by name.")
    if e.majority and compare_targets(e, is_standard=True).standing == "eligible":
        denies_target = any(finding.variant == "wildtype" and finding.gene in list_use_genes(e) for finding in e.patient.context)
        assessment.standing, assessment.is_majority_sufficient = "off_target", assessment.standing == "off_target" and not denies_target
    return assessment
