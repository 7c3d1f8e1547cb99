"""The section Tests of method-6-verdict.md."""

from functools import cached_property
from math import inf, sqrt

from ..pooling import sum_in_order
from ..version4.numerics import log
from .fit import Terms
from .model import FitPair, Model
from .shifts import Shift

FAILED = -inf
FINDING_BONUS = 1000


def compute_critical_z(a: float) -> float:
    t = sqrt(-2 * log(a))
    return t - (2.515517 + t * (0.802853 + t * 0.010328)) / (1 + t * (1.432788 + t * (0.189269 + t * 0.001308)))


USUAL_Z = compute_critical_z(0.05)


class Scorer:
    """The tests of model under shift."""

    def __init__(self, model: Model, shift: Shift) -> None:
        self.model = model
        self.shift = shift
        self.therapies = model.therapies
        rankable = model.rules.rankable
        targeted = [t for t in rankable if self.therapies[t].is_targeted]
        specific = [t for t in rankable if self.therapies[t].is_specific and self.is_supported(t)]
        self.candidates = sorted({*self.list_common(rankable), *self.list_common(targeted), *specific})

    def is_supported(self, t: int) -> bool:
        counts = self.model.support_counts[t]
        shift = self.shift
        return shift.raise_count(counts.sure, shift.wider) >= 5 and shift.raise_sites(counts.sites, shift.wider) >= 2

    def list_common(self, therapies: list[int]) -> list[int]:
        usage = self.model.usage
        highest = max((usage[t] for t in therapies if self.model.support_counts[t].has_figures), default=0)
        limit = min(0.1 * sum_in_order(usage[t] for t in therapies), highest)
        return [
            t for t in therapies
            if self.is_supported(t) and usage[t] + self.shift.z * self.shift.wider.compute_deviation(usage[t]) >= limit
        ]

    def raise_finding_count(self, count: float) -> float:
        return self.shift.raise_count(count, self.shift.finding)

    @cached_property
    def opposite(self) -> "Scorer":
        return Scorer(self.model, -self.shift)

    def compute_adjusted_z(self, test_count: int) -> float:
        return compute_critical_z((0.08 if self.model.is_sparse else 0.05) / max(test_count, 1))

    @cached_property
    def targeted_z(self) -> float:
        return self.compute_adjusted_z(sum(self.therapies[t].is_specific for t in self.opposite.candidates))

    @cached_property
    def finding_z(self) -> float:
        courses = [self.opposite.raise_finding_count(self.model.finding_courses[t]) for t in self.opposite.candidates]
        return self.compute_adjusted_z(sum(count >= 5 for count in courses))

    def compute_margin(self, terms: Terms, fit: FitPair, critical_z: float, limit: float) -> float:
        if not terms:
            return FAILED
        difference, deviation = fit.compare_terms(terms, self.shift)
        return FAILED if difference > log(limit) else -difference / deviation - critical_z

    def test_pooled(self, t: int, critical_z: float, limit: float) -> float:
        model = self.model
        if self.shift.raise_count(model.sum_alternatives(t, model.support), self.shift.wider) < 2:
            return FAILED
        return self.compute_margin(model.list_terms(t, model.usage), model.pooled_fit, critical_z, limit)

    def test_findings(self, t: int) -> float:
        model = self.model
        if (
            self.opposite.raise_finding_count(model.finding_total) > 150
            or self.raise_finding_count(model.finding_courses[t]) < 5
            or self.raise_finding_count(model.sum_alternatives(t, model.finding_weight)) < 2
        ):
            return FAILED
        return self.compute_margin(model.list_terms(t, model.finding_weight), model.finding_fit, self.finding_z, 0.75)

    def reaches_lines(self, t: int) -> bool:
        totals = self.model.line_totals
        courses = [row[t] for row in self.model.sums.line_courses]
        K = sum(totals)
        limit = 0.2 * sum(max(c, 0) for c in courses) / max(K, 1)
        R = sum(k for c, k in zip(courses, totals) if k == K or self.shift.exceeds_share(c, k, limit))
        return R == K or self.shift.exceeds_share(R, K, 0.9)

    def reaches_stages(self, t: int) -> bool:
        sums = self.model.sums
        k = max(sums.line[t].exact, 1)
        reach = float(sums.even[t]) / max(sums.even[t] + sums.surplus[t], 1)
        return reach + self.shift.z * self.shift.wider.compute_deviation(k) / k >= 0.75

    def compute_score(self, t: int) -> float:
        model = self.model
        inputs = model.sums.inputs
        site_count = self.shift.raise_sites(model.sums.coverage.finding.sites, self.shift.finding)
        if site_count < 3 or t not in self.candidates:
            return FAILED
        if self.therapies[t].is_specific:
            return self.test_pooled(t, self.targeted_z, 0.75)
        if not self.therapies[t].is_targeted and any(therapy.is_targeted for therapy in self.therapies):
            return FAILED
        if not inputs.has_cancer_type or not self.reaches_lines(t) or inputs.is_mixed and not self.reaches_stages(t):
            return FAILED
        if (margin := self.test_findings(t)) > 0:
            return margin + FINDING_BONUS
        if self.raise_finding_count(model.finding_courses[t]) < 20:
            return FAILED
        terms = model.list_terms(t, model.finding_weight)
        if model.sums.has_borrowed and terms and model.finding_fit.compare_terms(terms, self.shift)[0] > 0:
            return FAILED
        return self.test_pooled(t, USUAL_Z, 0.75)

    def find_unmet(self) -> int | None:
        """Return unmet(candidates)."""
        met = {"", *(self.therapies[t].required_for for t in self.candidates)}
        return next((t for t, therapy in enumerate(self.therapies) if therapy.required_for not in met), None)

    def find_better_rival(self, rivals: list[int], top: int) -> int | None:
        figured = (t for t in rivals if self.model.sums.finding[t].has_figures)
        return next((t for t in figured if self.model.finding_fit.beats_therapy(t, top, self.shift)), None)
