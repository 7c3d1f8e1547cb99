"""The analysis of method-4-missing-sites.md, and its two uses in method-5-unsent-evidence.md."""

from collections.abc import Callable, Iterator
from copy import copy
from dataclasses import dataclass
from functools import cached_property, partial
from math import ceil, floor, sqrt

from ..document import JsonObject
from ..pooling import sum_in_order
from .decision import Decision
from .fit import Fit
from .numerics import logit
from .sums import Classification
from .unsent import UnsentEvidence

WORKING_CORRELATION = 0.08


def compute_design_effect(c: float, r: float) -> float:
    return 1 + r * max(c - 1, 0)


def shift_count(x: float, z: float) -> float:
    root = max(sqrt(x) + z / 2, 0)
    return root * root


def split_count(x: float, p: float, z: float, extra: float, limit: float) -> tuple[float, float]:
    if z < 0:
        outside, inside = split_count(x, 1 - p, -z, extra, limit)
        return inside, outside
    inside = min(shift_count(x * p, z * sqrt(1 - p)) + extra, limit)
    return inside, min(shift_count(x * (1 - p), -z * sqrt(p)), limit - inside)


@dataclass(frozen=True)
class Addition:
    """What the unheard sites can add to one therapy."""

    count: float
    weight: float
    dispersion: float


@dataclass(frozen=True)
class Update:
    raised: set[int]
    lowered: set[int]
    direction: int = 0
    limit: float = 0
    extra: int = 0


class MissingSites:
    """The section "What the sites can add", and both kinds of completion. bounds are positive, and not empty.

    are_unrefined gives the analysis that method 5 calls second.
    """

    def __init__(self, decision: Decision, bounds: list[int], are_unrefined: bool) -> None:
        self.heard, self.fit, self.bounds = decision.evidence, decision.evidence.fit, sorted(bounds, reverse=True)
        self.leading, self.contenders = set(decision.selection.members), decision.rankable | decision.targeted | decision.foreign
        self.packets: list[JsonObject] = self.heard.document["packets"]
        unusual = floor(max(480 / len(self.packets), 6000 / decision.patients))
        self.unusual = unusual if unusual >= 4 and not are_unrefined else 0
        self.Z = 1 if are_unrefined else 2.25
        self.can_add_own_block = self.bounds[0] >= 10 and not are_unrefined
        self.total = sum(bounds)
        self.capacity = sum_in_order(b / compute_design_effect(b, WORKING_CORRELATION) for b in self.bounds)
        self.patient_ratio = self.total / decision.patients
        self.site_ratio = sum_in_order(b * b for b in self.bounds) / self.total / decision.patients
        self.noise_ratio = sqrt(len(bounds) / max(len(self.fit.sums.noisy_packets), 1))
        self.additions = list(map(self.estimate_addition, self.fit.therapies))

    def estimate_addition(self, t: int) -> Addition:
        k = int(shift_count(len(self.bounds) * (self.fit.sites[t] + 0.5) / (len(self.packets) + 1), self.Z) + 0.5)
        prescribed = sum(packet["patient_count"] for packet in self.packets if packet["responders"][t] + packet["non_responders"][t] > 0)
        u = min(self.fit.courses[t] / max(prescribed, 1), 1)
        count = weight = variance = 0.0
        for b in self.bounds[:k]:
            c = u * b
            d = compute_design_effect(c, WORKING_CORRELATION)
            count += c
            weight += c / d
            variance += c * compute_design_effect(c, self.fit.correlation) / d / d
        return Addition(count, weight, variance / weight if weight > 0 else 1)

    def apply_update(self, update: Update, source: Fit) -> Fit:
        if update.direction == 1:
            source = Fit(source.sums.copy_with_packets([], len(self.bounds)))
        fit = copy(source)
        fit.rate, fit.log_odds, fit.effective = source.rate.copy(), source.log_odds.copy(), source.effective.copy()
        fit.set_classification(Classification(fit.counts, update.direction * ceil(self.Z * fit.counts.noise_deviation * self.noise_ratio)))
        scale = [self.add_outcomes(fit, t, update) for t in fit.therapies]
        if update.direction >= 0:
            for t in update.raised:
                self.add_courses(fit, t, update.extra)
        if update.direction == 0:
            if self.can_add_own_block:
                fit.given_in_own = fit.given_in_own | update.raised
            for t in update.lowered:
                fit.courses[t] = max(fit.courses[t], 1)
        if not self.leading:
            fit.covariance = [[x * y * element for y, element in zip(scale, row)] for x, row in zip(scale, fit.covariance)]
        return fit

    def add_outcomes(self, fit: Fit, t: int, update: Update) -> float:
        """Update the rate and the effective count of therapy t, and return its scale."""
        addition, equivalent, rate = self.additions[t], fit.equivalent[t], fit.rate[t]
        heard = (equivalent + min(equivalent * min(addition.dispersion, 1), fit.weighted[t])) / 2
        z = e = 0.0
        if t in update.raised or t in update.lowered:
            z, e = self.Z * sqrt(addition.dispersion + addition.weight / heard), update.extra
        s, f = split_count(addition.weight, rate, -z if t in update.lowered else z, e, self.capacity)
        added = s + f
        r = (heard * rate + s) / (heard + added)
        if (r > update.limit) != (rate > update.limit):
            r = update.limit
        fit.rate[t], fit.log_odds[t] = r, logit(r)
        fit.effective[t] += added
        return sqrt(equivalent / (equivalent + added))

    def add_courses(self, fit: Fit, t: int, extra: int) -> None:
        fit.courses[t] += int(min(shift_count(self.additions[t].count, self.Z) + extra, self.total) + 0.5)
        if fit.courses[t] < 5:
            return
        if not self.leading:
            fit.sites[t] += len(self.bounds)
        elif t not in fit.observed:
            fit.sites[t] += 1
        fit.observed.add(t)
        if fit.sites[t] >= 2:
            fit.shown.add(t)

    def build_unusual_packet(self, n: int, challenger: int, lowered: set[int]) -> JsonObject:
        T = 1 + len(lowered)
        overlap = 16 * n * (T - 1) // T
        pairs = {"responders": (n, 0), "non_responders": (0, n), "excess": (overlap, -(16 * n // T)), "overlap": (overlap, overlap)}
        arrays = {name: [a if t == challenger else b if t in lowered else 0 for t in self.fit.therapies] for name, (a, b) in pairs.items()}
        return {"patient_count": n, "noise_variance": 0, **arrays}

    def apply_refit(self, challenger: int, lowered: set[int], source: Fit) -> Fit:
        packets, left = [], self.unusual
        for b in self.bounds:
            if left > 0:
                packets.append(self.build_unusual_packet(min(b, left), challenger, lowered))
            left -= b
        fit = Fit(source.sums.copy_with_packets(packets, 0))
        ratio = 1.5 if self.leading else 1 / 1.5
        fit.covariance = [[element * ratio for element in row] for row in fit.covariance]
        return fit

    def list_challengers(self) -> list[int]:
        outside = self.contenders - self.leading
        q = self.apply_update(Update(outside, set(), extra=self.unusual), self.fit)
        able = q.observed if self.leading else q.shown
        preferred = sorted(outside & able, key=lambda t: (-(q.log_odds[t] + sqrt(q.covariance[t][t])), t))
        return (preferred + sorted(outside - able))[:3]


class Completion:
    """The evidence under one hypothesis about the missing sites. complete_fit replaces a posterior."""

    def __init__(self, missing: MissingSites, direction: int, complete_fit: Callable[[Fit], Fit]) -> None:
        self.missing, self.direction, self.complete_fit = missing, direction, complete_fit
        self.document, self.heard_fit, self.fit = missing.heard.document, missing.fit, complete_fit(missing.fit)

    @cached_property
    def earlier_fit(self) -> Fit:
        fit = self.missing.heard.earlier_fit
        if not fit.observed:
            return fit
        return self.complete_fit(fit)

    def compute_share(self, count: int, whole: int) -> float:
        missing = self.missing
        share = missing.heard.compute_share(count, whole)
        if share == 0 or self.direction == 0:
            return share
        z = self.direction * missing.Z * sqrt(max(whole * missing.site_ratio, 1))
        inside, outside = split_count(whole * missing.patient_ratio, min(share, 1), z, 0, missing.total)
        return (count + inside) / (whole + inside + outside)


def generate_completions(missing: MissingSites) -> Iterator[Completion]:
    fit, contenders = missing.fit, sorted(missing.contenders)
    mean = (sum_in_order(fit.effective[t] * fit.rate[t] for t in contenders) + 0.5) / (sum_in_order(fit.effective[t] for t in contenders) + 1)
    above = {t for t in fit.therapies if fit.rate[t] > mean}
    below = set(fit.therapies) - above
    for direction in (1, -1):
        update = Update(below, above, direction, limit=mean) if missing.leading else Update(above, below, direction)
        yield Completion(missing, direction, partial(missing.apply_update, update))
    for challenger in missing.list_challengers():
        lowered = missing.leading or missing.contenders - {challenger}
        yield Completion(missing, 0, partial(missing.apply_update, Update({challenger}, lowered, extra=missing.unusual)))
        if missing.unusual > 0:
            yield Completion(missing, 0, partial(missing.apply_refit, challenger, lowered & fit.observed or set(sorted(lowered)[:1])))


def is_changed_by(decision: Decision, completion: Completion) -> bool:
    members = type(decision)(decision.therapies, decision.patients, completion).selection.members
    return members[0] not in decision.selection.members if members else bool(decision.selection.members)


def can_change(decision: Decision, bounds: list[int], are_unrefined: bool) -> bool:
    return bool(bounds) and any(is_changed_by(decision, completion) for completion in generate_completions(MissingSites(decision, bounds, are_unrefined)))


def analyze_missing_sites(decision: Decision, unsent: UnsentEvidence) -> tuple[bool, bool]:
    """Return could_change and decisive."""
    first, fit = can_change(decision, unsent.bounds, are_unrefined=False), decision.evidence.fit
    is_sparse = fit.counts.packet_count < 10 and sum_in_order(fit.effective) < 100
    return first or can_change(decision, unsent.unrefined_bounds, are_unrefined=True), first and bool(decision.selection.members) and is_sparse
