"""The assessments of all rows of an answer: the rules that concern several therapies, the objections and the cautions."""

from .component_assessment import FAILED_NOTE, REGIMEN_ADVICE, assess_regimen
from .drugs import Drug
from .evaluation import Evaluation, evaluate_components
from .patient import Failure, Patient, describe_unnamed_drug
from .regimens import find_regimen_list
from .rules import Rule, can_be, list_rules
from .sources import find_first, join_alternatives
from .standing import Assessment
from .therapies import Component, Therapy


class Row:
    def __init__(self, therapy: Therapy, patient: Patient) -> None:
        self.therapy, self.evaluations = therapy, evaluate_components(therapy, patient)
        self.assessment = assess_regimen(self.evaluations)


def adds_to_required_row(therapy: Therapy, rows: list[Row]) -> bool:
    """Return whether the regimen only adds chemotherapy to a row that is by itself a standard for a matched finding."""
    targeted_drugs = {drug for drug in therapy.drugs if not drug.is_cytotoxic}
    standards = (row.therapy for row in rows if row.assessment.standing == "targeted" and row.assessment.required_for and not row.assessment.format_objection())
    return bool(targeted_drugs) and any(other.is_regimen and len(other.components) == 1 and targeted_drugs <= set(other.drugs) for other in standards)


def compare_doubtful_failures(rows: list[Row], patient: Patient) -> None:
    """Give an objection to each therapy that has failed under only one reading of the prior therapies."""
    ambiguous, lenient_patient = [failure for failure in patient.failures if failure.is_ambiguous], patient.excuse_doubtful_failures()
    for index, row in enumerate(rows):
        if not ambiguous or row.assessment.standing != "failed" or row.assessment.is_backbone and not patient.is_regimen_level:
            continue
        lenient, classes = Row(row.therapy, lenient_patient), [drug.drug_class for drug in row.therapy.drugs]
        if (assessment := lenient.assessment).is_rankable:
            doubtful = find_first(ambiguous, lambda failure: failure.drug.drug_class in classes) or ambiguous[0]
            assessment.is_avoidable = doubtful.is_adjuvant and (assessment.standing != "targeted" or adds_to_required_row(row.therapy, rows))
            assessment.objection, assessment.required_for = doubtful.doubt or describe_unnamed_drug(doubtful.drug.name), ""
            assessment.note, rows[index] = "A prior therapy may rule it out.", lenient


def share_requirements(rows: list[Row]) -> None:
    """Let any therapy for a matched finding meet the requirement of another one for it."""
    for row in rows:
        if row.assessment.standing == "targeted" and not row.assessment.required_for:
            for e in row.evaluations:
                if e.selected and any(other.assessment.required_for == str(e.target) for other in rows):
                    row.assessment.required_for = str(e.target)
                    row.assessment.append_note(f"It is given for {e.target}.")


def meets_objection(patient: Patient, rule: Rule) -> bool:
    """Return whether patient meets the conditions of rule, and the counted patients need not."""
    if not patient.meets(rule):
        return False
    if rule.lacks_history:
        return not (patient.own_line or patient.after or patient.prior_therapies or patient.failures)
    if rule.findings:
        return rule.names_any(patient.findings) and not rule.names_any(patient.biomarkers)
    return not rule.after or patient.has_failed(rule.after) and not patient.after and patient.profile.get("line", 0) <= 1


def objects_to(rule: Rule, row: Row) -> bool:
    if not row.assessment.can_rank or rule.is_unlisted and not row.assessment.is_unlisted or rule.unless_targeted and row.assessment.standing == "targeted":
        return False
    is_covered = any(rule.covers_drug(drug) and not (rule.needs_own_row and drug.is_unspecified) for drug in row.therapy.drugs)
    return not rule.drugs or is_covered and row.therapy.meets(rule)


def set_objections(rows: list[Row], patient: Patient) -> None:
    """Give each row the first objection against it. One to certain drugs also follows one to every therapy."""
    general: Rule | None = None
    for rule in (rule for rule in list_rules("objection") if meets_objection(patient, rule)):
        for assessment in (row.assessment for row in rows if objects_to(rule, row)):
            if not assessment.objection:
                assessment.objection = rule.cause
            elif general and assessment.objection == general.cause and rule.drugs and rule.qualifiers != general.qualifiers:
                assessment.objection += "; and " + rule.cause
        if general is None and not rule.drugs:
            general = rule


def set_continued_partners(rows: list[Row]) -> None:
    failed_rows = [row for row in rows if row.assessment.standing == "failed" and not row.assessment.is_backbone]
    for row in rows:
        row.assessment.continued_partners = [failed.therapy.name for failed in failed_rows if failed.evaluations[0].is_continued_beside(row.therapy)]


def can_bar(patient: Patient, component: Component) -> bool:
    predictors = (rule for rule in component.negative_predictors if rule.qualifiers or rule.names_any(patient.context))
    return patient.has_failed_class(component.drug_class) or any(map(patient.meets, predictors))


def describe_hidden_bar(regimen: Therapy, patient: Patient, reported: list[Drug]) -> str:
    """Return the note of a regimen that is barred for patient alone, and by no drug of reported."""
    if len(regimen.components) < 2 or not any(can_bar(patient, component) for component in regimen.components):
        return ""
    if any(can_be(drug, component.members[0]) for component in regimen.components for drug in reported):
        return ""
    own, counted = Row(regimen, patient).assessment, Row(regimen, patient.cohort).assessment
    is_resistant = any(rule.names_any(patient.cohort.findings) for component in regimen.components for rule in component.resistances)
    is_given_off_label = counted.standing == "negative_predictor" and own.standing == "failed" and not is_resistant
    return own.note if own.is_barred and (counted.is_rankable or counted.standing == "off_target" or is_given_off_label) else ""


def find_barred_partners(regimen: Therapy, patient: Patient, own_name: str, names: list[str]) -> set[str]:
    """Return the classes of the first failed slot of regimen that packets report as partners of own_name, or else own_name."""
    slots = ({member.drug_class for member in component.members} for component in regimen.components if patient.has_failed_class(component.drug_class))
    return next((classes for classes in slots if classes.issubset(names) and own_name not in classes), {own_name})


def restrict_hidden_regimens(rows: list[Row], patient: Patient) -> None:
    """Object to each class with a drug of a barred regimen that no packet reports as a pair of partners."""
    if not (patient.failed_drugs or patient.qualifiers or patient.context):
        return
    continued = {name for row in rows for name in row.assessment.continued_partners}
    reported = [row.therapy.drugs[0] for row in rows if row.assessment.is_barred and not row.assessment.is_backbone and row.therapy.name not in continued]
    barred = {regimen: note for regimen in find_regimen_list(patient.cancer_type).regimens if (note := describe_hidden_bar(regimen, patient, reported))}
    for row in rows:
        if row.assessment.can_rank and not row.assessment.objection and (regimen := find_first(barred, lambda other: other.has_drug([row.therapy.name]))):
            row.assessment.objection = f"its results can include {regimen.name}, which this patient cannot have{REGIMEN_ADVICE}"
            row.assessment.append_note(f"Its results can include {regimen.name}, which this patient cannot have. {barred[regimen]}")
            own_name, names = row.therapy.name, [other.therapy.name for other in rows]
            regimens = [other for other in barred if other.has_drug([own_name])]
            if not row.assessment.unconfirmed_finding and all(any(patient.has_failed_class(c.drug_class) for c in other.components) for other in regimens):
                partners = {name for other in regimens for name in find_barred_partners(other, patient, own_name, names)}
                row.assessment.objection_partners = [name for name in names if name in partners]


def name_cautioned_drugs(rule: Rule, evaluations: list[Evaluation]) -> str:
    names = []
    for e in evaluations:
        covered = e.component.find_members(rule.covers_drug) & e.indicated
        is_whole = covered == e.component.all_members or e.component.is_class and covered & 1
        names += [e.component.format_name()] if is_whole else e.component.list_names(covered)
    return join_alternatives(names) if rule.drugs else "it"


def set_caution(row: Row, patient: Patient, rules: list[Rule]) -> None:
    assessment = row.assessment
    if not assessment.can_rank:
        assessment.caution = ""
        return
    for rule in rules:
        if subject := name_cautioned_drugs(rule, row.evaluations):
            assessment.append_caution(f"With {rule.tumors}, {subject} {rule.cause}.")
    for optional in row.therapy.optional_components:
        e = Evaluation(optional, row.therapy, patient)
        omitted, note = e.find_predicted_members(optional.all_members)
        if not omitted and not e.is_backbone():
            omitted, note = optional.find_members(lambda member: Failure(member) in patient.failures), FAILED_NOTE
        if omitted:
            assessment.append_caution(f"Its results include courses with {join_alternatives(optional.list_names(omitted))}, which must be omitted. {note}")
    if not assessment.required_for:
        assessment.append_note(assessment.caution)


def assess_therapies(patient: Patient, therapies: list[Therapy]) -> list[Assessment]:
    rows = [Row(therapy, patient) for therapy in therapies]
    compare_doubtful_failures(rows, patient)
    share_requirements(rows)
    set_objections(rows, patient)
    if not patient.is_regimen_level:
        set_continued_partners(rows)
        restrict_hidden_regimens(rows, patient)
    cautions = list(filter(patient.meets, list_rules("caution")))
    for row in rows:
        set_caution(row, patient, cautions)
    return [row.assessment for row in rows]
