"""HGVS protein changes in any letter case, and the older forms of mutation annotation files."""

import re
from dataclasses import dataclass
from functools import cache

RESIDUES = set("ACDEFGHIKLMNPQRSTVWY*")
THREE_LETTER_RESIDUES = dict(zip("ALA ARG ASN ASP CYS GLN GLU GLY HIS ILE LEU LYS MET PHE PRO SER THR TRP TYR VAL TER".split(), "ARNDCQEGHILKMFPSTWYV*"))
IN_FRAME_EDITS = {"DELINS": "delins", ">": "delins", "INS": "insertion", "DEL": "deletion", "DUP": "duplication"}
MIN_CODON_POSITION = 10


def cut_position(text: str) -> tuple[int, str]:
    """Split a leading codon number off text. The position is 0 if there is none."""
    match = re.match("[1-9][0-9]{0,4}(?![0-9])", text)
    return (int(match[0]), text[match.end():]) if match else (0, text)


def cut_location(text: str) -> tuple[str, int, str]:
    digit = re.search("[0-9]", text)
    return (text[:digit.start()], *cut_position(text[digit.start():])) if digit else ("", 0, text)


def parse_residue(text: str) -> str:
    return text if text in RESIDUES else THREE_LETTER_RESIDUES.get(text, "")


def parse_sequence(text: str, is_three_letter: bool = False) -> str:
    """Return the one-letter codes of text, or "" if it is no sequence."""
    width, text = (3, text.replace("*", "TER")) if is_three_letter else (1, text)
    residues = [parse_residue(text[index:index + width]) for index in range(0, len(text), width)]
    return "".join(residues) if all(residues) and len(text) % width == 0 else ""


def is_canonical_substitution(text: str) -> bool:
    return bool(re.fullmatch(".[1-9][0-9]{0,4}.", text)) and {text[0], text[-1]} <= RESIDUES


@dataclass
class ProteinChange:
    """The kind "codon" is any change of one codon, such as V600. end is 0 unless a range was given."""

    first: str
    start: int
    kind: str = "substitution"
    sequence: str = ""
    last: str = ""
    end: int = 0

    def format_codon(self) -> str:
        return f"{self.first}{self.start}"

    def count_codons(self) -> int:
        return max(self.end - self.start, 0) + 1

    def count_added_residues(self) -> int:
        codon_count, inserted_count = self.count_codons(), len(self.sequence)
        return {"deletion": -codon_count, "duplication": codon_count, "insertion": inserted_count, "delins": inserted_count - codon_count}.get(self.kind, 0)

    def parse_range(self, text: str, is_three_letter: bool) -> bool:
        last, end, rest = cut_location(text)
        if end == self.start and not self.first and not last and rest[:1] in RESIDUES:  # 3741_3741Q>QQ
            self.first = rest[0]
            return rest[1:2] == ">" and self.parse_in_frame_edit(rest[1:])
        if end <= self.start:
            return False
        self.end = end
        if self.first:
            self.last = parse_residue(last)
            return bool(self.last) and self.parse_in_frame_edit(rest, is_three_letter)
        replaced, separator, inserted = rest.partition(">")  # 80_81insT and 8_9RP>SS
        if separator:
            if len(parse_sequence(replaced)) != self.count_codons():
                return False
            self.first, self.last, rest = replaced[0], replaced[-1], separator + inserted
        return not last and self.parse_in_frame_edit(rest)

    def parse_codon_edit(self, text: str) -> bool:
        if sequence := self.first if text == "=" else parse_residue(text):
            self.sequence = sequence
            return True
        if text == "?":
            self.kind = "start_loss"
            return self.start == 1
        residue, keyword, stop = text.partition("FS" if "FS" in text else "EXT")
        offset = stop.lstrip("*X>").removeprefix("TER")
        if not keyword or not parse_residue(residue) and not text.startswith("FS") or offset not in ("", "?") and cut_position(offset)[1]:
            return False
        self.kind, self.sequence = "frameshift" if keyword == "FS" else "extension", parse_residue(residue)
        return True

    def parse_in_frame_edit(self, text: str, is_three_letter: bool = False) -> bool:
        for keyword, kind in IN_FRAME_EDITS.items():
            if text.startswith(keyword):
                self.kind, rest = kind, text.removeprefix(keyword)
                sequence = parse_sequence(rest, is_three_letter)
                if kind in ("deletion", "duplication"):
                    return rest in ("", str(self.count_codons())) or len(sequence) == self.count_codons()
                self.sequence = sequence
                return bool(sequence)
        return False

    def reduce_to_substitution(self) -> "ProteinChange":
        """Return a deletion-insertion that replaces at most one residue as a substitution, and any other change as it is."""
        if self.kind == "delins" and self.first and len(self.sequence) == self.count_codons() <= 2:
            if self.sequence[1:] == self.last:
                return ProteinChange(self.first, self.start, sequence=self.sequence[0])
            if self.sequence[0] == self.first:
                return ProteinChange(self.last, self.end, sequence=self.sequence[1:])
        return self


@cache
def parse_protein_change(text: str) -> ProteinChange | None:
    text = text.upper().removeprefix("P.")
    if text.startswith("(") and text.endswith(")"):
        text = text[1:-1]
    if text.startswith("DEL") and ("_" in text or "-" in text):  # delE746-A750 and delL747-P753insS
        location, keyword, inserted = text[3:].partition("INS")
        text = location + "DEL" + keyword + inserted
    first, start, rest = cut_location(text)
    residue = parse_residue(first)
    change, is_three_letter = ProteinChange(residue or first, start), bool(residue) and len(first) == 3
    if start == 0:
        return None
    if rest == "_SPLICE":
        change.kind, change.first, is_valid = "splice", "X", bool(residue) or first == "X"
    elif rest == "FS" and not residue:  # YP648fs and -922fs
        change.kind, change.first, is_valid = "frameshift", first[:1], bool(parse_sequence(first)) or first == "-"
    elif residue and rest in ("", "X", "XAA"):
        change.kind, is_valid = "codon", start >= MIN_CODON_POSITION and residue != "*"
    elif len(parse_sequence(first)) == len(rest) == 2:  # HG632QW
        change.first, change.last, change.end = first[0], first[1], start + 1
        is_valid = change.parse_in_frame_edit(">" + rest)
    elif rest == "DEL" and not residue:  # ELREA746del
        change, is_valid = ProteinChange(first[:1], start, "deletion", last=first[-1:], end=start + len(first) - 1), bool(parse_sequence(first))
    elif rest.startswith(("_", "-")):
        is_valid = bool(residue or not first) and change.parse_range(rest[1:], is_three_letter)
    else:
        is_valid = bool(residue) and (change.parse_codon_edit(rest) or change.parse_in_frame_edit(rest, is_three_letter))
    return change.reduce_to_substitution() if is_valid else None
