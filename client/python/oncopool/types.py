"""The main fields of the API's documents. The dictionaries keep every other field too; /openapi.json describes all of them."""

from typing import Literal, TypedDict


class Biomarker(TypedDict, total=False):
    gene: str
    variant: str


class Profile(TypedDict, total=False):
    cancer_type: str
    biomarkers: list[Biomarker]
    stage: str
    line: int
    endpoint: Literal["response", "no_next_treatment_6m", "alive_12m"]
    prior_therapies: list[str]
    therapy_level: Literal["class", "regimen"]
    after: str
    ecog: Literal["0-1", "2+"]


class _OptionalRowFields(TypedDict, total=False):
    rank: int
    reason: str
    note: str
    drugs: list[str]


class TherapyRow(_OptionalRowFields):
    therapy: str
    response_rate: float
    lower: float
    upper: float
    patient_count: int
    site_count: int
    tied_with_leader: bool


class Coverage(TypedDict):
    site: float
    evidence: float
    required_site: float
    required_evidence: float


class _OptionalAnswerFields(TypedDict, total=False):
    headline: str
    leading_set: list[str]
    options: list[str]
    leading_probability: float
    tentative: bool
    not_matched: list[str]
    unranked: list[TherapyRow]


class Answer(_OptionalAnswerFields):
    query_id: str
    profile: Profile
    status: Literal["suggestion", "insufficient_evidence"]
    message: str
    reasons: list[str]
    ranking: list[TherapyRow]
    missing_could_change_top: bool
    coverage: Coverage


class _OptionalFollowUpFields(TypedDict, total=False):
    query_id: str


class FollowUp(_OptionalFollowUpFields):
    state: Literal["none", "pending", "unchanged", "changed", "expired"]
