"""The drug dictionary."""

import unicodedata
from functools import cache
from typing import NamedTuple

from .sources import TABLES, read_lines


class Drug(NamedTuple):
    """An unspecified member of a class has the class as its name."""

    name: str
    drug_class: str

    @property
    def is_unspecified(self) -> bool:
        return self.name == self.drug_class

    @property
    def is_cytotoxic(self) -> bool:
        return self.drug_class in TABLES["cytotoxic_classes"]

    def list_classes(self) -> list[str]:
        """Return its class, and the further ones on whose target it acts."""
        return [self.drug_class, *TABLES["further_classes"].get(self.name, [])]

    def is_named_in(self, names: list[str]) -> bool:
        return self.name in names or self.drug_class in names


def fold_name(text: str) -> str:
    return "".join(letter for letter in unicodedata.normalize("NFKD", text).lower() if letter.isalpha() or letter.isdecimal() or letter == "?")


class Dictionary:
    """drugs has the named drugs in the order of the file. drugs_by_key maps a folded name to a drug, or to those of a regimen."""

    def __init__(self) -> None:
        self.drugs: list[Drug] = []
        self.drugs_by_key: dict[str, list[Drug]] = {}
        drug_class = ""
        for line in read_lines("drug/drugs.txt"):
            if line.startswith("["):
                drug_class, _, names = line[1:].partition("]")
                self.add_names([drug_class, *filter(None, names.split(","))], [Drug(drug_class, drug_class)])
            else:
                self.drugs.append(Drug(line.split(",")[0].lower(), drug_class))
                self.add_names(line.split(","), self.drugs[-1:])
        for line in read_lines("drug/regimens.txt"):
            names, _, member_names = line.partition("=")
            members = [self.drugs_by_key[fold_name(name)][0] for name in member_names.split(",")]
            spellings = names.removeprefix("[R] ").split(",")
            self.add_names(spellings, members)
            if names.startswith("[R] "):
                self.add_names([form for name in spellings for form in ("R" + name, name + "R")], self.drugs_by_key["rituximab"] + members)

    def add_names(self, names: list[str], drugs: list[Drug]) -> None:
        self.drugs_by_key |= {fold_name(name): drugs for name in names}


@cache
def load_dictionary() -> Dictionary:
    return Dictionary()


def find_listed_drugs(name: str) -> list[Drug]:
    return load_dictionary().drugs_by_key.get(fold_name(name), [])
