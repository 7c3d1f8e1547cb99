"""The section Figures of method-6-answer.md."""

from itertools import pairwise
from math import sqrt

from ..document import JsonObject
from ..pooling import clamp, round_to_step
from ..rounding import compute_variate
from .sums import Column, TherapySums


def round5(n: int) -> int:
    return (max(n, 0) + 2) // 5 * 5


class Coarsening:
    def __init__(self, courses: int) -> None:
        self.n = max(round5(courses), 5)
        self.offset = (2.5 if self.n < 20 else 1.25) * min(0.5 / sqrt(self.n), 10 / self.n)
        self.steps = 10 if self.n < 100 else 20 if self.n < 400 else 50 if self.n < 2500 else 100

    def coarsen_rate(self, rate: float, variate: float) -> float:
        return round_to_step(clamp(rate + self.offset * variate, 0, 1), self.steps)


def find_variate_index(column: Column, t: int) -> int:
    exact = column[t].exact
    return next((b for b in range(t) if exact > 0 and column[b].exact == exact == column[t].partner[b]), t)


def build_curve(counts: TherapySums, rate: float, index: int) -> JsonObject:
    """Return the members curve and median_months, as far as they exist."""
    at_risk = counts.at_risk
    if round5(at_risk[0]) < 20 or 2 * at_risk[0] < counts.courses:
        return {}
    s = [1 - events / n if n else 0 for events, n in zip(counts.events, at_risk)]
    if any(at_risk[j] == 0 and s[j - 1] > 0 for j in (1, 2)):
        return {}
    coarsen_rate = Coarsening(at_risk[0]).coarsen_rate
    e = 1 - s[0] * s[1]
    early = (1 - s[0]) / e if e > 0 else 0.5
    points = [
        (3, max(coarsen_rate(1 - (1 - rate) * early, 0.7 * compute_variate(counts.key, index + 64)), rate)),
        (6, rate),
        (12, min(coarsen_rate(rate * s[2], 0.7 * compute_variate(counts.key, index + 128)), rate)),
    ]
    members: JsonObject = {"curve": [{"month": month, "rate": point_rate} for month, point_rate in points]}
    for (start_month, start_rate), (end_month, end_rate) in pairwise([(0, 1.0), *points]):
        if end_rate <= 0.5:
            median = start_month + (start_rate - 0.5) / (start_rate - end_rate) * (end_month - start_month)
            return members | {"median_months": round_to_step(median, 1)}
    return members


def build_figures(column: Column, t: int, allows_curve: bool = False) -> JsonObject:
    counts = column[t]
    coarsening = Coarsening(counts.courses)
    n = float(coarsening.n)
    index = find_variate_index(column, t)
    observed_rate = clamp(counts.successes / max(counts.courses, 1), 0, 1)
    rate = coarsening.coarsen_rate(observed_rate, compute_variate(counts.key, index))
    rounding_variance = 1 / (12 * coarsening.steps * coarsening.steps)
    added = coarsening.offset * coarsening.offset + rounding_variance + counts.noise / (n * n)
    center = (rate * n + 1.9208) / (n + 3.8416)
    radius = 1.96 * sqrt(n * rate * (1 - rate) + 0.9604 + n * (n + 3.8416) * added) / (n + 3.8416)
    figures = {
        "response_rate": rate,
        "lower": round_to_step(clamp(center - radius, 0, 1), 100),
        "upper": round_to_step(clamp(center + radius, 0, 1), 100),
        "patient_count": coarsening.n,
        "site_count": min(counts.sites, coarsening.n),
        "count_only": n < 20,
    }
    return figures | (build_curve(counts, rate, index) if allows_curve and n >= 20 else {})
