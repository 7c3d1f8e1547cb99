"""The default therapies and the rows of the regimen lists, with the rules bound to their drugs."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import groupby

from .biomarker import Biomarker, list_genes
from .drugs import Drug, load_dictionary
from .rules import RULE_KINDS, Rule, list_rules
from .sources import TABLES, join_alternatives


class Component:
    """One class of a therapy, or the interchangeable drugs of a slot of a regimen. A set of members is an integer with a bit for each.

    The first member of a class stands for the drugs that no rule names.
    """

    def __init__(self, members: list[Drug], target_genes: Sequence[str] = ()) -> None:
        self.members, self.all_members = members, (1 << len(members)) - 1
        self.is_class, self.drug_class = members[0].is_unspecified, members[0].drug_class
        self.uses, self.negative_predictors, self.required_results = map(self.bind_rules, ("use", "negative_predictor", "required_result"))
        self.resistances, self.orders, self.backbones, self.combinations = map(self.bind_rules, ("resistance", "order", "backbone", "combination"))
        without_use = self.find_members(lambda member: not any(use.covers_drug(member) for use in self.uses))
        if not self.uses or not self.is_class and without_use:
            self.uses.append(Rule(covered=without_use))
        targets = [member for gene in target_genes for member in Biomarker(gene).list_members()]
        self.target_genes = list_genes(targets)
        genes_with_use = list_genes(finding for use in self.uses if not (self.is_class and use.cancer_types) for finding in use.findings)
        if targets := [target for target in targets if target.gene not in genes_with_use]:
            self.uses.append(Rule(findings=targets, is_preferred=True, is_from_therapy=True, covered=self.all_members))
        if self.target_genes:
            self.uses = [use for use in self.uses if not use.is_unconditional]

    def bind_rules(self, kind: str) -> list[Rule]:
        return [replace(rule, covered=covered) for rule in list_rules(kind) if (covered := self.find_members(rule.covers_drug))]

    def add_prerequisites(self, prerequisites: list[Biomarker]) -> None:
        """Let prerequisites select the component in the cancer types of its uses."""
        findings = [member for finding in prerequisites for member in finding.list_members() if not any(member in use.findings for use in self.uses)]
        if findings := [finding for finding in findings if not self.target_genes or not finding.is_alteration and finding.gene in self.target_genes]:
            codes = [code for use in self.uses for code in use.cancer_types] if all(use.cancer_types for use in self.uses) else []
            self.uses.append(Rule(cancer_types=codes, includes_wider_types=True, findings=findings, is_from_therapy=True, covered=self.all_members))

    def find_members(self, is_match: Callable[[Drug], object]) -> int:
        return sum(1 << index for index, member in enumerate(self.members) if is_match(member))

    def list_names(self, members: int) -> list[str]:
        return [member.name for index, member in enumerate(self.members) if members >> index & 1]

    def join_names(self, members: int) -> str:
        """Return "" unless members is a proper part of the component."""
        return "" if members == self.all_members or self.is_class and members & 1 else join_alternatives(self.list_names(members))

    def format_name(self) -> str:
        if self.is_class:
            return self.drug_class
        classes = [name for name, _ in groupby(member.drug_class for member in self.members)]
        return join_alternatives(self.list_names(self.all_members) if len(self.members) <= 3 else classes)

    def is_row_for(self, rule: Rule) -> bool:
        return not (rule.needs_own_row and self.is_class)


@dataclass(eq=False)
class Therapy:
    """A row of an answer. A class has one component, and a regimen one for each slot."""

    name: str
    drugs: list[Drug]
    components: list[Component]
    target_genes: list[str] = field(default_factory=list)
    prerequisites: list[Biomarker] = field(default_factory=list)
    optional_components: list[Component] = field(default_factory=list)
    is_regimen: bool = False
    is_remainder: bool = False

    def has_drug(self, names: list[str]) -> bool:
        return any(drug.is_named_in(names) for drug in self.drugs)

    def meets(self, rule: Rule) -> bool:
        """Check partners, only_with and is_alone of rule. A class also counts combinations, so it is never alone."""
        if self.has_drug(rule.partners) or rule.only_with and not self.has_drug(rule.only_with):
            return False
        return not rule.is_alone or self.is_regimen and all(map(rule.covers_drug, self.drugs))

    def join_prerequisites(self) -> str:
        return " or ".join(map(str, self.prerequisites))


def build_class(name: str, target_genes: list[str], prerequisites: list[Biomarker]) -> Therapy:
    named = {drug for kind in RULE_KINDS if kind != "failure" for rule in list_rules(kind) for drug in rule.drugs + rule.except_drugs}
    members = [Drug(name, name), *(drug for drug in load_dictionary().drugs if drug.drug_class == name and drug.name in named)]
    component = Component(members, target_genes)
    component.add_prerequisites(prerequisites)
    return Therapy(name, members[:1], [component], target_genes, prerequisites)


@cache
def load_default_therapies() -> list[Therapy]:
    return [
        build_class(entry["name"], entry.get("target_genes", []), [Biomarker(**finding) for finding in entry.get("prerequisites", [])])
        for entry in TABLES["therapies"]
    ]
