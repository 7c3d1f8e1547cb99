"""The sections "Fit and sums" and Decision of method-4.md, and the vetoes of method 5."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Protocol

from ..document import JsonObject
from .fit import Fit
from .selection import Selection, Selector
from .selection_version5 import SelectorVersion5
from .sums import Group, Sums
from .sums_version5 import GroupVersion5

GROUP_TYPES = {4: Group, 5: GroupVersion5}


@dataclass
class Therapy:
    """A therapy's assessment, and its sums over the packets. together is the page's with."""

    index: int
    name: str
    drugs: list[str] | None
    standing: str
    note: str
    required_for: str
    unstated_finding: str
    objection: str
    objection_partners: set[int]
    avoidable: bool
    majority_sufficient: bool
    add_on: bool
    backbone: bool
    continued_partners: set[int]
    exact: int
    combined: int
    together: list[int]
    excluding: int
    altered: int


def read_therapy(document: JsonObject, fit: Fit, t: int) -> Therapy:
    assessment, packets = document["assessments"][t], document["packets"]
    return Therapy(
        index=t,
        name=document["therapies"][t],
        drugs=document["drugs"][t] if "therapy_level" in document["profile"] else None,
        standing=document["standings"][t],
        note=document["therapy_notes"][t],
        required_for=assessment.get("required_for", ""),
        unstated_finding=assessment.get("unstated_finding", ""),
        objection=assessment.get("objection", ""),
        objection_partners={b for b, name in enumerate(document["therapies"]) if name in assessment.get("objection_partners", [])},
        avoidable=assessment.get("avoidable", False),
        majority_sufficient=assessment.get("majority_sufficient", False),
        add_on=assessment.get("add_on", False),
        backbone=assessment.get("backbone", False),
        continued_partners={b for b, name in enumerate(document["therapies"]) if name in assessment.get("continued_partners", [])},
        exact=fit.counts.exact[t],
        combined=sum(packet["combination_courses"][t] for packet in packets if packet["noise_variance"] == 0),
        together=fit.counts.together[t],
        excluding=sum(packet["patient_count"] for packet in packets if t in packet.get("excluded", [])),
        altered=sum(packet["patient_count"] for packet in packets if t in packet.get("mostly_altered", [])),
    )


def bound_partner_courses(packet: JsonObject, t: Therapy) -> int:
    """Return an upper bound of the courses of t with one of its objection_partners, in a packet without noise."""
    if not any(packet["combination_courses"]):
        courses: list[int] = [sum(outcomes) for outcomes in zip(packet["responders"], packet["non_responders"])]
        surplus: int = sum(courses) - packet["patient_count"]
        return min(courses[t.index], sum(courses[b] for b in t.objection_partners), surplus)
    combined: int = packet["combination_courses"][t.index]
    if "partners" not in packet or t.index in t.objection_partners:
        return combined
    reported: int = sum(count for a, b, count in packet["partners"] if a == t.index and b in t.objection_partners)
    return min(combined, reported)


class Evidence(Protocol):
    """What a completion replaces: fit, earlier_fit and share. heard_fit is fit without the completion."""

    document: JsonObject
    fit: Fit
    heard_fit: Fit

    @property
    def earlier_fit(self) -> Fit:
        """The posterior under the endpoint no_next_treatment_6m."""

    def compute_share(self, count: int, whole: int) -> float:
        """Return the page's share(count, whole)."""


class HeardEvidence:
    def __init__(self, document: JsonObject) -> None:
        self.document = document
        self.fit = self.heard_fit = self.fit_packets(document["packets"])

    def fit_packets(self, packets: list[JsonObject]) -> Fit:
        return Fit(Sums(self.document, packets, GROUP_TYPES[self.document["method_version"]]))

    @cached_property
    def earlier_fit(self) -> Fit:
        parents = (packet for packet in self.document["packets"] if "earlier" in packet)
        return self.fit_packets([packet["earlier"] | {"noise_variance": packet["noise_variance"]} for packet in parents])

    def compute_share(self, count: int, whole: int) -> float:
        return count / whole if count > 0 and whole > 0 else 0


@dataclass(frozen=True)
class Veto:
    """therapy is the page's NAME, FIRST or MEMBER, winner its WINNER, and verb the word "leads" of its cause."""

    kind: str
    therapy: Therapy
    winner: Therapy | None = None
    verb: str = "leads"


def is_clearly_better(fit: Fit, a: int, b: int) -> bool:
    contrast = fit.compute_contrast(a, b)
    return contrast.mean - 0.02 > 1.28 * contrast.deviation


class Decision:
    """The result of decide."""

    def __init__(self, therapies: list[Therapy], patients: int, evidence: Evidence) -> None:
        self.therapies, self.patients, self.evidence = therapies, patients, evidence
        self.eligible = {t.index for t in therapies if self.is_eligible(t)}
        self.targeted = {t.index for t in therapies if t.standing == "targeted"}
        self.companions = list(map(self.find_companions, therapies))
        self.rankable = self.eligible.copy()
        backbones = {t.index for t in therapies if t.backbone}
        while barred := {t for t in self.rankable if self.is_barred(therapies[t], self.rankable | backbones)}:
            self.rankable -= barred
        self.foreign: set[int] = set()
        if evidence.document.get("patient_block"):
            self.foreign = {t for t in self.rankable - evidence.fit.given_in_own if not self.can_borrow_evidence(therapies[t])}
            if not evidence.document["profile"].get("cancer_type"):
                self.rankable -= self.foreign | {t.index for t in therapies if t.add_on and self.companions[t.index] <= self.foreign}
        self.ranked = sorted(self.rankable & evidence.fit.shown)

        self.selection = Selection()
        # Only method 5 sets these.
        self.bound: set[int] = set()
        self.avoided: set[int] = set()
        self.strata_veto: Veto | None = None
        self.veto = next(self.generate_count_vetoes(), None)
        if self.veto is None:
            selection = self.select_set([companions & self.rankable for companions in self.companions])
            self.veto = next(self.generate_set_vetoes(selection.members), None)
            if self.veto is None:
                self.selection = selection

    def select_set(self, partners: list[set[int]]) -> Selection:
        return Selector(self.evidence.fit, self.rankable, self.targeted, partners).select_leading_set(self.foreign)

    def is_eligible(self, t: Therapy) -> bool:
        if t.standing == "off_target" and t.majority_sufficient:
            return self.evidence.compute_share(self.evidence.fit.courses[t.index], self.patients) > 0.5
        return t.standing in ("eligible", "targeted")

    def can_borrow_evidence(self, t: Therapy) -> bool:
        fit = self.evidence.fit
        is_usual_in_subtypes = bool(self.evidence.document["profile"].get("cancer_type")) and t.index not in fit.confined
        return t.index in self.targeted or bool(t.required_for) or is_usual_in_subtypes and not fit.own_type

    def find_companions(self, t: Therapy) -> set[int]:
        companions = {b for b, count in enumerate(t.together) if count > 0 and self.evidence.compute_share(count, t.exact) > 0.5}
        if not companions and t.add_on and max(t.together) > 0:
            return {t.together.index(max(t.together))}
        return companions

    def is_barred(self, t: Therapy, usable: set[int]) -> bool:
        usable = usable | t.continued_partners
        if t.add_on and not self.companions[t.index]:
            return True
        if not self.companions[t.index] <= usable:
            return True
        X = sum(count for b, count in enumerate(t.together) if b not in usable)
        return self.evidence.compute_share(min(X, t.combined), t.exact) > 0.5

    def generate_count_vetoes(self) -> Iterator[Veto]:
        """Yield the vetoes that read no outcome, in their order."""
        compute_share, ranked = self.evidence.compute_share, [self.therapies[t] for t in self.ranked]
        for t in self.therapies:
            if t.required_for and all(other.required_for != t.required_for for other in ranked):
                yield Veto("required", t)
        for t in self.therapies:
            if t.unstated_finding and compute_share(t.altered, t.excluding) > 0.75 and compute_share(t.altered, self.patients) > 0.25:
                yield Veto("unstated target", t)
        if len(ranked) == 1:
            courses = self.evidence.fit.courses[ranked[0].index]
            is_usual_therapy = len(self.evidence.fit.shown) == 1 and compute_share(courses, self.patients) > 0.35
            displaces_target = bool(self.targeted) and ranked[0].index not in self.targeted
            if courses < 20 and (displaces_target or not is_usual_therapy):
                yield Veto("lone row", ranked[0])

    def has_objection(self, t: int) -> bool:
        """Only method 5 has objection_partners."""
        therapy, packets = self.therapies[t], self.evidence.document["packets"]
        if not therapy.objection or "objection_partners" not in self.evidence.document["assessments"][t]:
            return bool(therapy.objection)
        noisy = max(sum(packet["responders"][t] + packet["non_responders"][t] for packet in packets if packet["noise_variance"] != 0), 0)
        objected = noisy + sum(bound_partner_courses(packet, therapy) for packet in packets if packet["noise_variance"] == 0)
        return therapy.exact + noisy == 0 or self.evidence.compute_share(objected, therapy.exact + noisy) > 0.1

    def generate_set_vetoes(self, members: tuple[int, ...]) -> Iterator[Veto]:
        yield from (Veto("objection", self.therapies[m], verb=self.choose_verb(m, members)) for m in members if self.has_objection(m))
        if not members or self.evidence.document["profile"]["endpoint"] != "alive_12m":
            return
        if self.targeted and self.targeted.isdisjoint(members):
            yield Veto("displaced target", self.therapies[members[0]])
        for m in members:
            if winner := self.find_winner(m):
                yield Veto("contradicted", self.therapies[m], winner, self.choose_verb(m, members))

    def choose_verb(self, m: int, members: tuple[int, ...]) -> str:
        return "leads"

    def find_winner(self, m: int) -> Therapy | None:
        return next((self.therapies[w] for w in sorted(self.rankable - {m}) if self.is_winner(w, m)), None)

    def is_winner(self, w: int, m: int) -> bool:
        fit = self.evidence.earlier_fit
        if not {w, m} <= fit.shown or w in self.companions[m] or m in self.companions[w]:
            return False
        return is_clearly_better(fit, w, m)


class DecisionVersion5(Decision):
    def select_set(self, partners: list[set[int]]) -> Selection:
        """Set strata_veto if no set covers the strata."""
        selection, omitted = self.select_among_others(partners, set()), set()
        avoidable = {t.index for t in self.therapies if t.avoidable}
        for step, excluded in enumerate((avoidable & self.targeted, avoidable)):
            if excluded.isdisjoint(selection.members):
                continue
            alternative = self.select_among_others(partners, excluded)
            first = next((t for t in alternative.members if t not in avoidable), None)
            is_targeted = step == 0 and selection.members[0] in excluded
            if first is not None and (first in selection.members or is_targeted and self.therapies[first].required_for):
                selection, omitted, self.avoided = alternative, excluded, self.avoided | excluded.intersection(selection.members)
        profile = self.evidence.document["profile"]
        reach, confined = ({}, set()) if profile.get("stage") and profile.get("line") else self.compute_reaches()
        self.bound = {t for t in confined if t not in self.targeted and not self.therapies[t].required_for}
        return self.cover_strata(selection, partners, omitted, reach)

    def compute_reaches(self) -> tuple[dict[int, float], set[int]]:
        """Return stratum_reach, and the therapies that are bound unless they are targeted or required."""
        strata, shared, remaining = self.evidence.heard_fit.bound, 1.0, 1.0
        for t, share in strata.isolated.items():
            if self.therapies[t].standing != "failed":
                shared -= share
            else:
                remaining -= share
        reaches = {t: reach if t in strata.isolated else min(reach, shared) for t, reach in strata.reach.items()}
        single = {t: min(reaches[t], reach / remaining) for t, reach in strata.single_reach.items() if reach < 0.9 * remaining}
        return reaches | single, {t for t in reaches if reaches[t] < 0.6 or t in single}

    def find_general_member(self, members: tuple[int, ...], partners: list[set[int]]) -> int | None:
        excluded = self.bound.union(self.foreign, *(partners[m] for m in members if m in self.bound))
        return next((m for m in members if m not in excluded and self.evidence.fit.courses[m] >= 20), None)

    def find_therapies_within_stratum(self, t: int) -> set[int]:
        strata, unisolated_share = self.evidence.heard_fit.bound, 1.0
        for share in strata.isolated.values():
            unisolated_share -= share
        is_whole = t not in strata.isolated and unisolated_share <= strata.single_reach[t] < 0.9
        return strata.reach.keys() - strata.isolated.keys() if is_whole else set()

    def cover_strata(self, selection: Selection, partners: list[set[int]], omitted: set[int], reach: dict[int, float]) -> Selection:
        strata, added, covered = self.evidence.heard_fit.bound, selection.members, 0.0
        redundant: set[int] = set()
        while not self.bound.isdisjoint(added):
            for t in added:
                if t in self.bound - omitted:
                    covered, omitted = covered + reach[t], omitted | strata.peers[t] & self.bound
                    redundant |= self.find_therapies_within_stratum(t)
            if covered >= 0.9 or self.find_general_member(added, partners) is not None:
                break
            further = self.select_among_others(partners, omitted)
            added, members = further.members, tuple(dict.fromkeys(selection.members + further.members))
            if redundant.issuperset(added) or len(members) > 6:
                first = next(m for m in selection.members if m in self.bound)
                self.strata_veto = Veto("uncovered strata", self.therapies[first], verb=self.choose_verb(first, selection.members))
                return Selection()
            selection = Selection(members, min(selection.probability, further.probability))
        general = self.find_general_member(selection.members, partners)
        if general is None or selection.members[0] not in self.bound or reach[selection.members[0]] >= 0.5:
            return selection
        return replace(selection, members=tuple(dict.fromkeys((general, *selection.members))))

    def select_among_others(self, partners: list[set[int]], omitted: set[int]) -> Selection:
        fit = self.evidence.fit
        exempt = self.targeted | {t.index for t in self.therapies if t.required_for} | (fit.observed - self.evidence.heard_fit.observed)

        def select_without(vetoing: set[int]) -> Selection:
            return SelectorVersion5(fit, self.rankable - omitted, self.targeted - omitted, partners, exempt, vetoing).select_leading_set(self.foreign)

        objected = {t for t in self.ranked if self.has_objection(t)}
        selection = select_without(objected)
        if self.evidence.document["profile"]["endpoint"] == "alive_12m" and any(map(self.find_winner, selection.members)):
            return select_without(objected | set(filter(self.find_winner, self.ranked)))
        return selection

    def choose_verb(self, m: int, members: tuple[int, ...]) -> str:
        return "leads" if m == members[0] else "is among the leading therapies"

    def generate_set_vetoes(self, members: tuple[int, ...]) -> Iterator[Veto]:
        if self.strata_veto:
            yield self.strata_veto
        yield from super().generate_set_vetoes(members)
        fit = self.evidence.fit
        for t in (self.therapies[index] for index in sorted(fit.shown - self.eligible)):
            if members and t.standing == "off_target" and t.unstated_finding and self.evidence.compute_share(fit.courses[t.index], self.patients) > 0.2:
                if all(is_clearly_better(fit, t.index, m) for m in members):
                    yield Veto("unstated rival", t)
