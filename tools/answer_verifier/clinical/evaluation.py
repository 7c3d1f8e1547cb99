"""Which members of a component are given for a patient's tumor, and which of them a failure or a negative predictor bars."""

from copy import copy

from .biomarker import Biomarker
from .drugs import Drug, find_listed_drugs
from .patient import Patient
from .rules import Rule, can_be, list_subclass_drugs, load_rule_file
from .sources import find_first, join_alternatives, list_unique
from .therapies import Component, Therapy


def format_match_advice(finding: Biomarker | str) -> str:
    return f"Query again with {finding} as a matched biomarker."


def contradicts_prerequisite(finding: Biomarker, prerequisite: Biomarker) -> bool:
    if not finding.overlaps([prerequisite.gene]):
        return False
    is_other_change = finding.is_sequence_change and prerequisite.is_sequence_change and not (finding.implies(prerequisite) or prerequisite.implies(finding))
    return finding.is_alteration != prerequisite.is_alteration or prerequisite.is_denied_by([finding]) or is_other_change


class Evaluation:
    """A component of a therapy, with only the uses that the patient's cancer type allows.

    selected holds the members with a use for a finding of the patient, which is target, and standard those with a use that needs no finding.
    majority and without_row hold those of the uses with needs_majority and needs_own_row.
    """

    def __init__(self, component: Component, therapy: Therapy, patient: Patient) -> None:
        self.component, self.therapy, self.patient, self.negative_predictors = component, therapy, patient, component.negative_predictors
        self.uses: list[Rule] = []
        self.selected = self.standard = self.majority = self.without_row = 0
        self.target, self.is_preferred, self.is_first_choice, self.is_implied = Biomarker(), False, False, False
        uses = [use for use in component.uses if patient.can_have_use(use)]
        # No rule can name an unknown cancer type, so such a type alone bars no therapy.
        for use in component.uses if not uses and patient.cancer_type and not patient.lineage else uses:
            self.add_use(use)
        self.indicated = self.selected or self.standard or self.majority or component.all_members

    def add_use(self, use: Rule) -> None:
        target = self.patient.find_target(use)
        if not self.component.is_row_for(use):
            self.without_row |= use.covered if target else 0
            return
        if use.needs_majority:
            self.majority |= use.covered
        elif not use.findings:
            self.standard |= use.covered
        elif target:
            if not self.selected or use.is_preferred and not self.is_preferred:
                self.target, self.is_preferred = target, use.is_preferred
            self.selected |= use.covered
            self.is_first_choice |= use.is_first_choice and use.names_finding(target)
        if self.patient.implied and use.names_finding(self.patient.implied.findings[0]):
            self.standard, self.is_implied = self.standard | use.covered, True
        self.uses.append(use)

    def with_cohort(self) -> "Evaluation":
        """Return the same uses for the counted patients."""
        counted = copy(self)
        counted.patient = self.patient.cohort
        return counted

    def is_selected_by(self, finding: Biomarker) -> bool:
        return any(use.can_name_finding(finding) for use in self.uses)

    def is_related_to(self, finding: Biomarker) -> bool:
        return finding.alters(self.component.target_genes) or self.is_selected_by(finding)

    def is_target_rule_applied(self) -> bool:
        """Return whether sites leave out the therapy's courses with an altered target gene."""
        return not any(member.gene in self.therapy.target_genes for criterion in self.patient.biomarkers for member in criterion.list_members())

    def is_continued_beside(self, partner: Therapy) -> bool:
        backbones = (rule for rule in self.component.backbones if not rule.partners or partner.has_drug(rule.partners))
        return any(self.component.is_row_for(rule) and self.patient.meets(rule) for rule in backbones)

    def is_backbone(self) -> bool:
        return self.is_continued_beside(self.therapy)

    def is_add_on(self) -> bool:
        return any(rule.is_add_on and rule.covered == self.component.all_members and self.patient.meets(rule) for rule in self.component.combinations)

    def lacks_prerequisite(self) -> bool:
        prerequisites = self.therapy.prerequisites

        def is_prerequisite(finding: Biomarker) -> bool:
            return any(map(finding.implies, prerequisites)) or all(any(map(member.implies, prerequisites)) for member in finding.list_members())

        is_waived = any(use.is_in_set(prerequisite, use.waived_prerequisites) for use in self.uses for prerequisite in prerequisites)
        return bool(prerequisites) and not is_waived and not any(map(is_prerequisite, self.patient.findings))

    def is_ruled_out(self) -> bool:
        pairs = ((finding, prerequisite) for finding in self.patient.findings for prerequisite in self.therapy.prerequisites)
        return self.lacks_prerequisite() and any(contradicts_prerequisite(*pair) for pair in pairs)

    def find_unmet_result(self, available: int, is_presumed: bool) -> Rule | None:
        """Return a rule by which each available member needs a result that the profile lacks."""
        def is_unmet(rule: Rule) -> bool:
            covers_therapy = not available & ~rule.covered and self.component.is_row_for(rule) and not self.therapy.has_drug(rule.partners)
            is_met = rule.names_any(self.patient.findings) or self.patient.has_failed(rule.after)
            return rule.is_presumed == is_presumed and covers_therapy and self.patient.meets(rule) and not is_met

        return find_first(self.component.required_results, is_unmet)

    def find_unconfirmed_finding(self, available: int) -> str:
        """Return a result that the available members need, and that the profile neither states nor implies, or ""."""
        if required := self.find_unmet_result(available, is_presumed=True):
            return str(required.findings[0])
        if self.patient.has_failed_class(self.component.drug_class):
            return ""
        if self.lacks_prerequisite() and not any(rule.is_presumed and self.patient.has_type(rule) for rule in self.component.required_results):
            return self.therapy.join_prerequisites()
        if not self.selected or self.standard or any(use.names_any(self.patient.findings) for use in self.uses):
            return ""
        variants = (finding for use in self.uses if use.can_name_finding(self.target) for finding in use.findings)
        return str(find_first(variants, lambda finding: finding.overlaps([self.target.gene])) or "")

    def find_successors(self, order: Rule) -> int:
        lacks_history = not self.component.is_class and order.needs_history and self.patient.after not in order.after
        is_applied = not lacks_history and self.component.is_row_for(order) and self.patient.meets(order)
        return order.covered & (self.selected | self.standard) if is_applied else 0

    def find_successors_of(self, prior: Drug) -> int:
        """Return the members that can follow every drug that prior can have been, or for a lenient patient any of them."""
        successors, common = 0, self.component.all_members
        if names := list_subclass_drugs(prior.name):
            for own in (self.find_successors_of(Drug(name, prior.drug_class)) for name in names):
                successors, common = successors | own, common & own
            return successors if self.patient.is_lenient else common
        is_any_drug_sufficient = self.patient.is_lenient and not self.component.is_class and prior.is_unspecified and not prior.is_cytotoxic
        for order in self.component.orders:
            if prior.is_named_in(order.after) or is_any_drug_sufficient and prior.drug_class in (find_listed_drugs(name)[0].drug_class for name in order.after):
                successors |= self.find_successors(order)
        return successors

    def find_failed_members(self) -> tuple[int, list[str]]:
        """Return the members that a failed drug bars, and the names of the failed drugs that act on the component's own class."""
        component, failed, given, names = self.component, 0, 0, []
        for prior in self.patient.failed_drugs:
            classes = set(prior.list_classes()).difference(load_rule_file().unrelated_classes)
            if component.drug_class in classes:
                names.append(prior.name)
            possible = component.find_members(lambda member: can_be(prior, member))
            successors = self.find_successors_of(prior) & ~(0 if self.patient.is_lenient else possible)
            repeated = component.find_members(lambda member: member == prior or member.is_unspecified and member.drug_class == prior.drug_class)
            related = component.find_members(lambda member: classes.intersection(member.list_classes() if self.selected else [member.drug_class]))
            barred = repeated | related & ~successors
            failed, given = failed | barred, given | barred & possible
        # The results of a slot include those of its failed member.
        return component.all_members if not component.is_class and given & self.indicated else failed, list_unique(names)

    def is_in_force(self, predictor: Rule) -> bool:
        is_matched = predictor.unless_matched and predictor.names_any(self.patient.biomarkers)
        return self.patient.meets(predictor) and self.component.is_row_for(predictor) and not is_matched and self.therapy.meets(predictor)

    def find_predicted_members(self, candidates: int) -> tuple[int, str]:
        """Return the members of each negative predictor that bars one of candidates, and a sentence about the first such rule."""
        predicted, note = 0, ""
        for predictor in self.negative_predictors:
            finding = find_first(self.patient.findings, predictor.names_finding)
            is_met = finding is not None or not predictor.findings and self.patient.has_type(predictor)
            if is_met and predictor.covered & candidates and self.is_in_force(predictor):
                predicted, note = predicted | predictor.covered, note or describe_predictor(predictor, finding or Biomarker())
        return predicted, note

    def find_exclusion(self) -> Rule | None:
        """Return the first negative predictor by which the patient's own condition bars an indicated member."""
        rules = (rule for rule in self.negative_predictors if rule.is_about_patient and rule.covered & self.indicated)
        return find_first(rules, lambda rule: self.is_in_force(rule) and (not rule.findings or rule.names_any(self.patient.findings)))


def describe_predictor(predictor: Rule, finding: Biomarker) -> str:
    if predictor.tumors:
        return f"It is not for {predictor.tumors}."
    if predictor.unless_matched:
        return f"It works less often with {finding}, and its results include patients without that finding. {format_match_advice(finding)}"
    if predictor.partners:
        return f"It is not for tumors with {finding}, except together with {join_alternatives(predictor.partners)}."
    return f"It is not for tumors with {finding}."


def evaluate_components(therapy: Therapy, patient: Patient) -> list[Evaluation]:
    return [Evaluation(component, therapy, patient) for component in therapy.components]
