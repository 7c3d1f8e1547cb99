"""The result of the clinical rules for one therapy."""

from dataclasses import dataclass, field

# A regimen has the last standing that any of its drugs has.
STANDINGS = ("eligible", "targeted", "off_target", "other_variant", "negative_predictor", "other_cancer", "prerequisite_not_met", "failed")


def append_sentences(text: str, sentences: str) -> str:
    return text if sentences in text else f"{text} {sentences}".strip()


@dataclass
class Assessment:
    standing: str
    note: str = ""
    required_for: str = ""
    unstated_finding: str = ""
    unconfirmed_finding: str = ""
    objection: str = ""
    caution: str = ""
    continued_partners: list[str] = field(default_factory=list)
    objection_partners: list[str] = field(default_factory=list)
    is_add_on: bool = False
    is_avoidable: bool = False
    is_backbone: bool = False
    is_majority_sufficient: bool = False
    is_target_presumed: bool = False
    is_unlisted: bool = False

    @property
    def is_rankable(self) -> bool:
        return self.standing in ("eligible", "targeted")

    @property
    def can_rank(self) -> bool:
        return self.is_rankable or self.is_majority_sufficient

    @property
    def is_barred(self) -> bool:
        return self.standing in ("failed", "negative_predictor")

    def format_objection(self) -> str:
        return f"needs {self.unconfirmed_finding}, and the profile does not state that result" if self.unconfirmed_finding else self.objection

    def append_note(self, sentences: str) -> None:
        self.note = append_sentences(self.note, sentences)

    def append_caution(self, sentences: str) -> None:
        self.caution = append_sentences(self.caution, sentences)
