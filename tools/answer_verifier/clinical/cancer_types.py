"""The built-in OncoTree."""

from functools import cache

from .sources import read_lines


@cache
def load_cancer_types() -> dict[str, tuple[str, list[str]]]:
    """Return the name and the lineage of each code."""
    cancer_types, lineage = {}, list[str]()
    for line in read_lines("vocabulary/cancer_types.txt"):
        depth, (codes, _, name) = len(line) - len(line.lstrip(" ")), line.strip().partition(" ")
        lineage = [codes.split("=")[0], *lineage[len(lineage) - depth:]]
        cancer_types[lineage[0]] = (name, lineage)
    return cancer_types


def get_lineage(code: str) -> list[str]:
    """Return code and its ancestors, or nothing for an unknown code."""
    return load_cancer_types().get(code, ("", []))[1]


def has_subtypes(code: str) -> bool:
    return any(lineage[1:2] == [code] for _, lineage in load_cancer_types().values())


def find_patient_block(matched_type: str, own_type: str) -> str:
    """Return the child of matched_type, or the tissue if that is empty, that contains own_type, or ""."""
    lineage = [*get_lineage(own_type), ""]
    return lineage[lineage.index(matched_type) - 1] if matched_type in lineage[1:] else ""
