"""The built-in regimen lists. docs/regimens.md describes their file."""

import re
from dataclasses import replace
from functools import cache, cached_property

from ..document import JsonObject
from .cancer_types import get_lineage
from .drugs import Drug, find_listed_drugs
from .sources import list_unique, read_toml
from .therapies import Component, Therapy, build_class


def fold_group_name(name: str) -> str:
    return re.sub("[ _-]", "", name.strip().lower())


class RegimenFile:
    def __init__(self) -> None:
        content = read_toml("regimen/lists.toml")
        self.groups = {fold_group_name(name): members for name, members in content["groups"].items()}
        self.drugs_by_target = {gene: self.resolve_drugs(names) for gene, names in content["targets"].items()}
        self.lists = [RegimenList(self, entry) for entry in content["list"]]

    def resolve_drugs(self, names: list[str]) -> list[Drug]:
        return list_unique(find_listed_drugs(member)[0] for name in names for member in self.groups.get(fold_group_name(name), [name]))

    def build_slot(self, term: str) -> Component:
        drugs = self.resolve_drugs(re.split("(?i) or ", term))
        genes = sorted(gene for gene, targeted in self.drugs_by_target.items() if any(drug in targeted for drug in drugs))
        return Component([drug for drug in drugs if not drug.is_unspecified], genes)

    def parse_regimen(self, text: str) -> Therapy:
        """Read "NAME = drug + drug or drug + [optional drug]". Without "NAME =", the required terms are the name."""
        name, _, terms_text = text.rpartition("=")
        terms = [term.strip() for term in terms_text.split("+")]
        required_terms = [term for term in terms if not term.startswith("[")]
        slots = [self.build_slot(term) for term in required_terms]
        return Therapy(
            name.strip() or " + ".join(required_terms), [drug for slot in slots for drug in slot.members], slots,
            target_genes=sorted({gene for slot in slots for gene in slot.target_genes}), is_regimen=True,
            optional_components=[self.build_slot(term[1:-1]) for term in terms if term.startswith("[")],
        )


class RegimenList:
    def __init__(self, file: RegimenFile, entry: JsonObject) -> None:
        self.file, self.entry = file, entry
        self.cancer_types: list[str] = entry.get("cancer_types", [])

    @cached_property
    def regimens(self) -> list[Therapy]:
        return [self.file.parse_regimen(text) for text in self.entry["regimens"]]

    @cached_property
    def rows(self) -> list[Therapy]:
        return [*self.regimens, replace(build_class("other", [], []), is_remainder=True)]

    @cached_property
    def classes(self) -> set[str]:
        """The classes of the drugs that a regimen requires or permits."""
        drugs = [drug for row in self.regimens for slot in row.components + row.optional_components for drug in slot.members]
        return {drug.drug_class for drug in drugs + self.file.resolve_drugs(self.entry.get("optional", []))}


@cache
def load_regimen_lists() -> list[RegimenList]:
    return RegimenFile().lists


def find_regimen_list(cancer_type: str) -> RegimenList:
    """Return the list of the first code in the lineage of cancer_type that has one, or else the general list."""
    lists = load_regimen_lists()
    return next((candidate for code in get_lineage(cancer_type) for candidate in lists if code in candidate.cancer_types), lists[0])
