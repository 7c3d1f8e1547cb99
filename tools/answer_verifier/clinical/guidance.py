"""The members of a packets document that follow from the clinical rules."""

from ..document import JsonObject
from .assessment import assess_therapies
from .cancer_types import find_patient_block, has_subtypes
from .patient import Patient
from .regimens import find_regimen_list
from .rule_warnings import RuleWarning, WarningBuilder
from .sources import TABLES, RulesUnavailableError
from .standing import Assessment
from .therapies import load_default_therapies

EVIDENCE_REASONS = {"too_few_sites", "too_few_patients", "no_clear_benefit"}


def omit_empty_members(members: JsonObject) -> JsonObject:
    return {name: value for name, value in members.items() if value}


def build_assessment_members(assessment: Assessment, method_version: int) -> JsonObject:
    return omit_empty_members({
        "required_for": assessment.required_for, "unstated_finding": assessment.unstated_finding, "objection": assessment.format_objection(),
        "objection_partners": method_version >= 5 and assessment.objection_partners,
        "avoidable": assessment.is_avoidable and method_version >= 5, "majority_sufficient": assessment.is_majority_sufficient,
        "add_on": assessment.is_add_on, "backbone": assessment.is_backbone, "continued_partners": assessment.continued_partners,
    })


class Guidance:
    """What the rules say about a profile under the built-in definition. None stands for an absent member."""

    def __init__(self, profile: JsonObject) -> None:
        self.patient = Patient(profile)
        self.therapies = find_regimen_list(self.patient.matched_type).rows if self.patient.is_regimen_level else load_default_therapies()
        self.assessments = assess_therapies(self.patient, self.therapies)

    def build_decision_members(self, method_version: int) -> JsonObject:
        """Return the members on which the decision depends."""
        patient, profile = self.patient, self.patient.profile
        drug_names = [sorted(drug.name for drug in therapy.drugs if therapy.is_regimen) for therapy in self.therapies]
        return {
            "therapies": [therapy.name for therapy in self.therapies],
            "drugs": drug_names if patient.is_regimen_level else None,
            "standings": [assessment.standing for assessment in self.assessments],
            "single_stratum": {"cancer_type", "stage", "line"} <= profile.keys() and not has_subtypes(patient.matched_type),
            "assessments": [build_assessment_members(assessment, method_version) for assessment in self.assessments],
            "not_matched": patient.list_not_matched(),
            "patient_block": find_patient_block(patient.matched_type, profile.get("context_cancer_type", "")) or None,
        }

    def build_text_members(self, answer: JsonObject) -> JsonObject:
        """Return the members that depend on the rows of answer."""
        ranked_names, unranked_names = ([row["therapy"] for row in answer[table]] for table in ("ranking", "unranked"))
        leader_names = [row["therapy"] for index, row in enumerate(answer["ranking"]) if index == 0 or row["tied_with_leader"]]
        lacks_evidence = not ranked_names and EVIDENCE_REASONS.issuperset(answer["reasons"])
        warnings = list(WarningBuilder(self.patient, self.therapies).generate_warnings(ranked_names, leader_names, unranked_names if lacks_evidence else None))
        row_names, notes = ranked_names + unranked_names, []
        for therapy, assessment in zip(self.therapies, self.assessments):
            notes.append(assessment.note if therapy.name in row_names or assessment.required_for and row_names else "")
            if assessment.caution and therapy.name in leader_names:
                warnings.append(RuleWarning("caution", therapy.name, "", f"{therapy.name}: {assessment.caution}"))
        return {"therapy_notes": notes, "warnings": [omit_empty_members(warning._asdict()) for warning in warnings]}


def check_standings(document: JsonObject, answer: JsonObject) -> None:
    """Raise ValueError unless the rules give the guidance of the valid packets document, from which answer was recomputed."""
    recorded, current = document.get("rules_version", "0"), TABLES["rules_version"]
    if int(recorded.partition("+")[0]) > int(current):
        raise ValueError(f"rules_version {recorded!r} is unknown to this release")
    if int(recorded.partition("+")[0]) < int(current):
        raise RulesUnavailableError("the answer has the clinical rules of an earlier release")
    if recorded != current:
        raise RulesUnavailableError("the answer has other therapies, cancer types or regimens; give oncopool verify the network's files")
    guidance = Guidance(document["profile"])
    for name, expected in (guidance.build_decision_members(document["method_version"]) | guidance.build_text_members(answer)).items():
        if document.get(name) != expected:
            raise ValueError(f"under the clinical rules, {name} is {expected}, and the packets document has {document.get(name)}")
