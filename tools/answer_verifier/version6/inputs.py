"""The section "The packets document" of method-6.md, as objects."""

from dataclasses import dataclass
from functools import cached_property

from ..document import JsonObject
from ..status import UNKNOWN_BOUND

FINDING_ROLES = ("own", "adjacent_line", "any_line")
DECIDING_ROLES = (*FINDING_ROLES, "borrowed")
INTERVALS = range(3)
UNKNOWN_UNSENT = 2**44


@dataclass(frozen=True)
class Counts:
    """What a packet holds for one therapy."""

    responders: int = 0
    non_responders: int = 0
    excess: int = 0
    overlap: int = 0
    combination_courses: int = 0
    at_risk: tuple[int, ...] = (0, 0, 0)
    events: tuple[int, ...] = (0, 0, 0)

    @property
    def courses(self) -> int:
        return self.responders + self.non_responders


class Packet:
    def __init__(self, members: JsonObject) -> None:
        self.members = members
        self.site: str = members["site"]
        self.patient_count: int = members["patient_count"]
        self.noise_variance: int = members["noise_variance"]
        self.partners: list[list[int]] = members.get("partners", [])
        self.has_life_table = any(len(detail) > 4 for detail in members["details"])
        self.key = int(members["release_id"][16:] if self.has_life_table else members["release_id"][:16], 16)

    @cached_property
    def given(self) -> dict[int, Counts]:
        """The counts of each given therapy, in ascending order."""
        details = {detail[0]: detail[1:] for detail in self.members["details"]}
        given = {}
        for t, outcomes in enumerate(zip(self.members["responders"], self.members["non_responders"], strict=True)):
            if any(outcomes):
                excess, overlap, combined, *table = details.get(t, [0, 0, 0])
                life_table = table or [0] * 6
                given[t] = Counts(*outcomes, excess, overlap, combined, tuple(life_table[:3]), tuple(life_table[3:]))
        return given


@dataclass(frozen=True)
class Result:
    """A site's result in one stratum. bound is its catalog_bound, its withheld bound, or its packet's unsent_bound."""

    state: str = "abstained"
    reason: str = ""
    bound: int = 0
    packet: Packet | None = None

    @property
    def is_heard(self) -> bool:
        return self.state in ("included", "abstained")

    @property
    def unsent(self) -> int:
        return UNKNOWN_UNSENT if self.bound >= UNKNOWN_BOUND else self.bound


class Stratum:
    def __init__(self, inputs: JsonObject, lists: JsonObject, profile: JsonObject) -> None:
        self.role: str = inputs["role"]
        self.line: int = inputs["line"]
        self.endpoint: str = inputs["endpoint"]
        self.profile = profile
        self.packets = {members["site"]: Packet(members) for members in lists["packets"]}
        self.results: dict[str, Result] = {}  # By site name, without the plain abstentions.
        for item in lists["reasons"]:
            self.results[item["site"]] = Result(item["state"], item["reason"], item.get("catalog_bound", 0))
        for item in lists["withheld"]:
            self.results[item["site"]] = Result("abstained", "withheld", item["bound"])
        for site, packet in self.packets.items():
            self.results[site] = Result("included", "", packet.members.get("unsent_bound", 0), packet)

    def get_result(self, site: str) -> Result:
        return self.results.get(site) or Result()


class Therapy:
    """An element of decision_inputs.therapies, with indexes for the names of its partners."""

    def __init__(self, members: JsonObject, names: list[str]) -> None:
        self.name: str = members["name"]
        self.standing: str = members["standing"]
        self.drugs: list[str] = members.get("drugs", [])
        self.note: str = members.get("note", "")
        self.caution: str = members.get("caution", "")
        self.required_for: str = members.get("required_for", "")
        self.unstated_finding: str = members.get("unstated_finding", "")
        self.unconfirmed_finding: str = members.get("unconfirmed_finding", "")
        self.objection: str = members.get("objection", "")
        self.has_objection_partners = "objection_partners" in members
        self.objection_partners = [b for b, name in enumerate(names) if name in members.get("objection_partners", [])]
        self.continued_partners = [b for b, name in enumerate(names) if name in members.get("continued_partners", [])]
        self.is_avoidable = "avoidable" in members
        self.is_majority_sufficient = "majority_sufficient" in members
        self.is_add_on = "add_on" in members
        self.is_backbone = "backbone" in members
        self.is_targeted = self.standing == "targeted"
        self.is_specific = self.is_targeted and "target_shared" not in members
        is_general = self.standing in ("eligible", "failed", "unlisted_regimens")
        self.is_borrowable = "needs_match" not in members and (is_general or self.is_targeted and not self.is_specific)


class Inputs:
    def __init__(self, document: JsonObject) -> None:
        members = document["decision_inputs"]
        self.endpoint: str = members["endpoint"]
        self.has_cancer_type: bool = members["has_cancer_type"]
        self.has_findings: bool = members["has_findings"]
        self.is_regimen_level: bool = members["regimen_level"]
        self.is_mixed = not (members["has_stage"] and self.has_cancer_type)
        self.uses_life_tables = self.endpoint == "no_next_treatment_6m" and not self.is_mixed
        names = [therapy["name"] for therapy in members["therapies"]]
        self.therapies = [Therapy(therapy, names) for therapy in members["therapies"]]
        self.indexes = range(len(names))
        self.sites: list[str] = [site["site"] for site in document["sites"]]
        unmatched = ("context", "prior_therapies", "qualifiers", "context_cancer_type")
        profile = {name: value for name, value in document["matched_profile"].items() if name not in unmatched}
        all_lists = [document | {"profile": profile}, *document["strata"]]
        self.strata = [
            Stratum(stratum, lists, lists["profile"])
            for stratum, lists in zip(members["strata"], all_lists, strict=True)
        ]

    def list_strata(self, *roles: str) -> list[Stratum]:
        return [stratum for stratum in self.strata if stratum.role in roles]

    def find_corresponding_packet(self, role: str, stratum: Stratum, site: str) -> Packet | None:
        """Return the packet of site in the first stratum with role and the line of stratum."""
        return next((other.packets.get(site) for other in self.list_strata(role) if other.line == stratum.line), None)

    def find_listed_result(self, site: str) -> Result:
        """Apply the section "Listed results"."""
        results = [(stratum.role, stratum.get_result(site)) for stratum in self.strata]
        for _, result in results:
            if result.packet:
                return result
        listed = results[0][1]
        for role, result in results:
            is_unheard = not result.is_heard and role in FINDING_ROLES
            if listed.is_heard and (is_unheard or result.reason == "withheld" and role in DECIDING_ROLES):
                listed = result
        bounds = [result.bound for role, result in results if not result.is_heard and role in DECIDING_ROLES]
        return Result(listed.state, listed.reason, max(bounds, default=0))
