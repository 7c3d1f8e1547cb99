"""What the rules know of a canonical profile, and the rules whose conditions it meets."""

from copy import copy
from functools import cached_property
from typing import NamedTuple

from ..document import JsonObject
from .biomarker import Biomarker, list_decisive_findings
from .cancer_types import get_lineage
from .drugs import Drug, find_listed_drugs
from .rules import Rule, can_be, find_drugs, list_rules, list_subclass_drugs, load_rule_file, names_prior
from .sources import find_first

ADJUVANT_PREFIXES = ("adjuvant ", "neoadjuvant ")
STAGE_QUALIFIERS = {"I": "stage i", "II": "stage ii", "III": "stage iii", "IV": "stage iv"}
LINE_QUALIFIERS = {1: "line 1", 2: "line 2", 3: "line 3 or later"}


class Failure(NamedTuple):
    """doubt is empty, or the objection against a therapy that only this failure bars, because it need not be one."""

    drug: Drug
    doubt: str = ""
    is_adjuvant: bool = False

    @property
    def is_ambiguous(self) -> bool:
        return bool(self.doubt or self.drug.is_unspecified or list_subclass_drugs(self.drug.name))


def describe_unnamed_drug(statement: str) -> str:
    return f'it can be a drug that has failed, because "{statement}" names none; give that drug as a prior therapy'


class Patient:
    """own_stage and own_line are the matched values, or else those that broadening has left in a qualifier."""

    def __init__(self, profile: JsonObject) -> None:
        self.profile = profile
        self.biomarkers, self.context = ([Biomarker(**finding) for finding in profile.get(key, [])] for key in ("biomarkers", "context"))
        self.qualifiers: list[str] = profile.get("qualifiers", [])
        self.prior_therapies: list[str] = profile.get("prior_therapies", [])
        self.after: str = profile.get("after", "")
        self.matched_type: str = profile.get("cancer_type", "")
        self.cancer_type: str = profile.get("context_cancer_type", self.matched_type)
        self.is_regimen_level: bool = profile.get("therapy_level") == "regimen"
        self.own_stage = profile.get("stage") or find_first(STAGE_QUALIFIERS, lambda stage: STAGE_QUALIFIERS[stage] in self.qualifiers) or ""
        self.own_line = profile.get("line") or find_first(LINE_QUALIFIERS, lambda line: LINE_QUALIFIERS[line] in self.qualifiers)
        self.lineage, self.findings = get_lineage(self.cancer_type), list_decisive_findings(self.biomarkers + self.context)
        self.implied = find_first(list_rules("implied_finding"), lambda rule: self.has_type(rule) and self.meets_conditions(rule))
        self.failures = self.list_failures()
        self.failed_drugs, self.is_lenient = [failure.drug for failure in self.failures], False

    @cached_property
    def cohort(self) -> "Patient":
        """The counted patients, who share only the matched fields."""
        return Patient({key: value for key, value in self.profile.items() if key not in ("context", "prior_therapies", "qualifiers")})

    @cached_property
    def is_pretreated(self) -> bool:
        if self.own_line == 1:
            return not all(name.startswith(ADJUVANT_PREFIXES) for name in self.prior_therapies)
        return bool(self.own_line or self.after or self.prior_therapies) or self.has_qualifier(load_rule_file().pretreated_terms)

    def has_qualifier(self, terms: list[str]) -> bool:
        return any(qualifier in terms for qualifier in self.qualifiers)

    def has_type(self, rule: Rule) -> bool:
        return not rule.cancer_types or any(code in rule.cancer_types for code in self.lineage)

    def has_wider_type(self, rule: Rule) -> bool:
        return any(self.cancer_type in get_lineage(code) for code in rule.cancer_types)

    def meets_conditions(self, rule: Rule) -> bool:
        """Check every condition of rule other than its cancer types and its findings."""
        has_excepted_ecog = "ecog" in self.profile and f"ecog {self.profile['ecog']}".lower() in rule.except_qualifiers
        if self.own_stage in rule.except_stages or self.has_qualifier(rule.except_qualifiers) or has_excepted_ecog:
            return False
        if rule.qualifiers and not self.has_qualifier(rule.qualifiers) or rule.is_pretreated not in (None, self.is_pretreated):
            return False
        has_companion = not rule.beside or any(rule.is_in_set(finding, rule.beside) for finding in self.findings)
        return has_companion and not (rule.unless and any(rule.is_in_set(finding, rule.unless) for finding in self.findings))

    def meets(self, rule: Rule) -> bool:
        return self.meets_conditions(rule) and (self.has_type(rule) or self.has_wider_type(rule))

    def has_failed(self, names: list[str]) -> bool:
        return any(names_prior(names, prior) for prior in self.failed_drugs)

    def has_failed_class(self, drug_class: str) -> bool:
        return any(prior.drug_class == drug_class for prior in self.failed_drugs)

    def find_target(self, use: Rule) -> Biomarker | None:
        return find_first(self.findings, lambda finding: use.can_name_finding(finding, self.findings))

    def can_have_use(self, use: Rule) -> bool:
        """In a wider cancer type than its own, a use for a finding needs that finding."""
        if not self.meets_conditions(use):
            return False
        if self.has_type(use) or not (use.includes_wider_types or use.is_preferred):
            return self.has_type(use)
        if not use.findings:
            return self.has_wider_type(use)
        return self.find_target(use) is not None and (not self.lineage or self.has_wider_type(use))

    def is_retreated(self, drug: Drug, is_alone: bool = False) -> bool:
        return any(rule.covers_drug(drug) and not (is_alone and rule.partners) and self.meets(rule) for rule in list_rules("retreatment"))

    def list_failures(self) -> list[Failure]:
        """Return what the prior therapies, after and the qualifiers state, without the courses that a retreatment rule excuses."""
        courses, unnamed_classes = [(Failure(drug), True) for drug in find_listed_drugs(self.after) if self.after], []
        for text in self.prior_therapies:
            setting, _, name = text.partition(" ")
            if setting + " " in ADJUVANT_PREFIXES:
                doubt = f"the patient had {text}, and it is given again only if the tumor returned long enough after that"
                name = "adjuvant " + name if list_subclass_drugs("adjuvant " + name) else name
                courses += [(Failure(drug, doubt, is_adjuvant=True), False) for drug in find_drugs(name)]
            elif setting == "salvage":
                courses += [(Failure(drug), True) for drug in find_drugs(name)]
            elif text.endswith(" agent"):
                unnamed_classes += find_drugs(text.removesuffix(" agent"))
            else:
                courses += [(Failure(drug), False) for drug in find_drugs(text)]
        given, failures = [failure.drug for failure, _ in courses if not failure.doubt], []
        for failure, is_alone in courses:
            # The canonical form lists a drug beside its class, which then stands only for that drug. A subclass can restate a drug.
            is_restated = not failure.doubt and any(drug != failure.drug and can_be(failure.drug, drug) for drug in given)
            if not self.is_retreated(failure.drug, is_alone) and not (is_restated and failure.drug.is_unspecified):
                failures.append(Failure(failure.drug, describe_unnamed_drug(failure.drug.name)) if is_restated else failure)
        failures += [Failure(drug, describe_unnamed_drug(drug.name + " agent")) for drug in unnamed_classes if not self.is_retreated(drug)]
        for rule in list_rules("failure"):
            if self.meets(rule) and not any(names_prior(rule.after, drug) for drug in given):
                doubt = describe_unnamed_drug(find_first(rule.qualifiers, self.qualifiers.__contains__) or "") if rule.is_presumed else ""
                failures += [Failure(find_drugs(name)[0], doubt) for name in rule.drugs]
        return failures

    def excuse_doubtful_failures(self) -> "Patient":
        """Return the patient under the most favorable reading of the prior therapies."""
        lenient = copy(self)
        lenient.is_lenient, lenient.failed_drugs = True, [failure.drug for failure in self.failures if not failure.doubt]
        return lenient

    def list_not_matched(self) -> list[str]:
        """Return every statement that selects no patients."""
        earlier = [drug for drug in find_listed_drugs(self.after) if self.after and drug.drug_class != "supportive"]
        matched_names = [drug.name for drug in earlier if not drug.is_unspecified]
        matched_names += [drug.drug_class for drug in earlier if not drug.drug_class.startswith("other_")]
        return [
            *self.qualifiers, *(f"prior therapy: {name}" for name in self.prior_therapies if name not in matched_names),
            *(f"context: {finding}" for finding in self.context), *([f"cancer type: {self.cancer_type}"] if "context_cancer_type" in self.profile else []),
        ]
