"""The entries of rules.toml, and the findings and drugs that each one names."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache
from typing import Any

from ..document import JsonObject
from .biomarker import Biomarker, is_stated_normal, split_biomarker
from .drugs import Drug, find_listed_drugs
from .sources import find_first, read_toml

NAME_KEYS = ("drugs", "except_drugs", "after", "partners", "only_with", "cancer_types", "qualifiers", "except_qualifiers")
FINDING_KEYS = ("findings", "except_findings", "beside", "unless", "waived_prerequisites")
RULE_KINDS = (
    "use", "implied_finding", "negative_predictor", "required_result", "objection", "subtype", "equivalent", "resistance", "order", "retreatment",
    "backbone", "combination", "failure", "caution",
)


@dataclass(eq=False)
class Rule:
    """An empty condition always holds. In a rule with is_from_therapy, a gene alone also means further copies and a stain."""

    drugs: list[str] = field(default_factory=list)
    except_drugs: list[str] = field(default_factory=list)
    after: list[str] = field(default_factory=list)
    partners: list[str] = field(default_factory=list)
    only_with: list[str] = field(default_factory=list)
    cancer_types: list[str] = field(default_factory=list)
    except_stages: list[str] = field(default_factory=list)
    qualifiers: list[str] = field(default_factory=list)
    except_qualifiers: list[str] = field(default_factory=list)
    findings: list[Biomarker] = field(default_factory=list)
    except_findings: list[Biomarker] = field(default_factory=list)
    beside: list[Biomarker] = field(default_factory=list)
    unless: list[Biomarker] = field(default_factory=list)
    waived_prerequisites: list[Biomarker] = field(default_factory=list)
    is_pretreated: bool | None = None
    includes_wider_types: bool = False
    is_preferred: bool = False
    is_first_choice: bool = False
    is_later_standard: bool = False
    is_usual_variant: bool = False
    is_about_patient: bool = False
    is_add_on: bool = False
    is_alone: bool = False
    is_maintenance: bool = False
    is_for_later_lines: bool = False
    lacks_history: bool = False
    needs_history: bool = False
    needs_majority: bool = False
    needs_own_row: bool = False
    is_presumed: bool = False
    is_unlisted: bool = False
    unless_targeted: bool = False
    unless_matched: bool = False
    tumors: str = ""
    cause: str = ""
    sources: list[str] = field(default_factory=list)
    is_from_therapy: bool = False
    # The bit of each member that the rule covers, once it is bound to a component.
    covered: int = 0

    @property
    def is_unconditional(self) -> bool:
        return not self.cancer_types and not self.findings

    def covers_drug(self, drug: Drug) -> bool:
        return drug.is_named_in(self.drugs) and not drug.is_named_in(self.except_drugs)

    def implies_finding(self, finding: Biomarker, listed: Biomarker) -> bool:
        if not listed.variant and self.is_from_therapy:
            return finding.is_alteration
        return (bool(listed.variant) or finding.variant not in ("amp", "gain")) and finding.implies(listed)

    def is_in_set(self, finding: Biomarker, listed_findings: list[Biomarker]) -> bool:
        """Return whether finding, or a member of its gene family, is one of listed_findings."""
        return any(member.gene == listed.gene and self.implies_finding(member, listed) for member in finding.list_members() for listed in listed_findings)

    def names_finding(self, finding: Biomarker) -> bool:
        return self.is_in_set(finding, self.findings) and not self.is_in_set(finding, self.except_findings)

    def names_any(self, findings: Sequence[Biomarker]) -> bool:
        return any(map(self.names_finding, findings))

    def can_name_finding(self, finding: Biomarker, others: Sequence[Biomarker] = ()) -> bool:
        """Return whether finding can be one of its findings, in a tumor that also has others."""
        def can_be_listed(member: Biomarker, listed: Biomarker) -> bool:
            includes_listed = finding.is_alteration and listed.implies(member) and not listed.is_denied_by(others)
            return (includes_listed or self.implies_finding(member, listed)) and not self.is_in_set(member, self.except_findings)

        members = [member for member in finding.list_members() if member == finding or not is_stated_normal(others, member.gene)]
        return any(member.gene == listed.gene and can_be_listed(member, listed) for member in members for listed in self.findings)

    def find_possible_variant(self, finding: Biomarker, others: list[Biomarker]) -> Biomarker | None:
        """Return the first of its findings that the wider finding can be. A mutation is no copy number or stain."""
        variants = (listed for listed in self.findings if listed.gene == finding.gene and listed.variant not in ("amp", "gain", "positive"))
        return find_first(variants, lambda v: finding.is_alteration and v.implies(finding) and not finding.implies(v) and not v.is_denied_by(others))


class RuleFile:
    """rules.toml, with each group replaced by its members. subclasses maps the name of a part of a class to its drugs."""

    def __init__(self) -> None:
        content = read_toml("eligibility/rules.toml")
        self.groups: dict[str, list[str]] = content["groups"] | content["facts"]
        self.rules_by_kind = {kind: [self.build_rule(entry) for entry in content[kind]] for kind in RULE_KINDS}
        self.unrelated_classes: list[str] = content["unrelated_classes"]
        self.subclasses = {entry["name"]: self.expand_groups(entry["drugs"]) for entry in content["subclass"]}
        self.pretreated_terms = self.expand_groups(["is_pretreated"]) + [term for rule in self.rules_by_kind["failure"] for term in rule.qualifiers]
        self.resistance_terms = self.expand_groups(["names_resistance"])

    def expand_groups(self, names: list[str]) -> list[str]:
        return [member for name in names for member in (self.expand_groups(self.groups[name]) if name in self.groups else [name])]

    def build_rule(self, entry: JsonObject) -> Rule:
        values: dict[str, Any] = entry | {key: self.expand_groups(entry.get(key, [])) for key in NAME_KEYS + FINDING_KEYS}
        values |= {key: [member for text in values[key] for member in split_biomarker(text).list_members()] for key in FINDING_KEYS}
        return Rule(**values)


@cache
def load_rule_file() -> RuleFile:
    return RuleFile()


def list_rules(kind: str) -> list[Rule]:
    return load_rule_file().rules_by_kind[kind]


def list_subclass_drugs(name: str) -> list[str]:
    return load_rule_file().subclasses.get(name, [])


def find_drugs(name: str) -> list[Drug]:
    """Return the drugs of the canonical name of a subclass, a drug or a class."""
    members = list_subclass_drugs(name)
    return [Drug(name, find_listed_drugs(members[0])[0].drug_class)] if members else find_listed_drugs(name)


def can_be(prior: Drug, drug: Drug) -> bool:
    """Return whether the prior drug, subclass or class can have been drug."""
    members = list_subclass_drugs(prior.name)
    return prior == drug or (drug.name in members if members else prior.is_unspecified and prior.drug_class == drug.drug_class)


def names_prior(names: list[str], prior: Drug) -> bool:
    """Return whether names has every drug that prior can have been."""
    members = list_subclass_drugs(prior.name)
    return prior.is_named_in(names) or bool(members) and set(members) <= set(names)
