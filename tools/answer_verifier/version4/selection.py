"""The section Selection of method-4-posterior.md."""

from dataclasses import dataclass
from functools import cache
from math import sqrt

from ..pooling import sum_in_order
from .fit import Comparison, Fit
from .numerics import Cholesky, Matrix, cdf, dot, v

VARIATE_COUNT = 512


@dataclass(frozen=True)
class Selection:
    members: tuple[int, ...] = ()
    probability: float = 0
    is_tentative: bool = False


@cache
def generate_variates() -> Matrix:
    state, table = 0, []
    for _ in range(64):
        row = [0.0] * VARIATE_COUNT
        for index in range(12 * VARIATE_COUNT):
            state = (state * 6364136223846793005 + 1442695040888963407) % 2**64
            row[index // 12] += (state >> 48) - 32767.5
        deviation = sqrt(dot(row, row) / VARIATE_COUNT)
        table.append([x / deviation for x in row])
    return table


def find_regimen(t: int, partners: list[set[int]]) -> set[int]:
    regimen: set[int] = set()
    added = {t}
    while added:
        regimen |= added
        added = {partner for member in added for partner in partners[member]} - regimen
    return regimen


class Selector:
    def __init__(self, fit: Fit, allowed: set[int], rivals: set[int], partners: list[set[int]]) -> None:
        self.fit = fit
        self.regimens = [find_regimen(t, partners) for t in fit.therapies]
        self.contestants = rivals | {t for t in fit.therapies if self.regimens[t] <= allowed}
        self.candidates = [t for t in fit.therapies if self.regimens[t] <= allowed and self.regimens[t] <= fit.shown]
        self.field = sorted(self.contestants & fit.observed)
        self.order = sorted(self.field, key=lambda t: -fit.rate[t])

    def list_comparisons(self, a: int, others: set[int]) -> list[Comparison]:
        comparisons = [self.fit.compare_with_average(a, others - {a})]
        if self.regimens[a].issuperset(self.field):
            comparisons.append(self.fit.compare_with_average(a, self.fit.shown - self.contestants))
        return list(filter(None, comparisons))

    def is_significant(self) -> bool:
        R = self.fit.R
        tests = sum_in_order(1 / sum_in_order(R[a][b] * R[a][b] for b in self.candidates) for a in self.candidates)
        z_scores = (comparison.z_score for a in self.candidates for comparison in self.list_comparisons(a, self.contestants))
        return any(tests * min(cdf(-z), 3 * cdf(z)) <= 0.1 for z in z_scores)

    def find_covered_draws(self) -> dict[int, set[int]]:
        """Return the indexes of the draws that each therapy of order covers."""
        fit, best, field = self.fit, self.order[0], sorted(self.order)
        L = Cholesky([[fit.get_total_covariance(a, b) for b in field] for a in field], 1e-9)
        columns = list(zip(*(generate_variates()[b] for b in field)))
        values = {}
        for t, row in zip(field, L.rows):
            if fit.log_odds[best] - fit.log_odds[t] <= 3.5 * fit.compute_pair_deviation(best, t):
                errors = [dot(row, column) for column in columns]
                values[t] = [fit.log_odds[t] + x for x in errors] + [fit.log_odds[t] - x for x in errors]
        margin = 0.02 / v(fit.rate[best])
        thresholds = [max(draw) - margin for draw in zip(*values.values())]
        return {t: {d for d, value in enumerate(values.get(t, [])) if value >= thresholds[d]} for t in field}

    def compute_benefit_probability(self, members: list[int], others: set[int]) -> float:
        benefits = (comparison.benefit for a in members for comparison in self.list_comparisons(a, others))
        return max((cdf((benefit.mean + 0.02) / benefit.deviation) for benefit in benefits if benefit.mean >= 0.04), default=0)

    def compute_list_probability(self, members: list[int], step_count: int, draws: dict[int, set[int]]) -> float:
        others = self.contestants.difference(members) if step_count > 1 else self.contestants
        covered = set().union(*(draws[t] for t in members))
        return min(len(covered) / (2 * VARIATE_COUNT), self.compute_benefit_probability(members, others))

    def append_regimen(self, members: list[int], added: int) -> None:
        members.append(added)
        members += [t for t in self.order if t in self.regimens[added] and t not in members]

    def is_minor(self, t: int, reduced: list[int]) -> bool:
        fit = self.fit
        return fit.courses[t] < 10 and any(fit.courses[a] >= 20 and fit.rate[a] > fit.rate[t] for a in reduced)

    def is_outnumbered(self, members: list[int]) -> bool:
        supported = {t for t in self.candidates if self.fit.courses[t] >= 20}
        return bool(supported) and supported.isdisjoint(members)

    def order_members(self, members: list[int], followers: set[int]) -> tuple[int, ...]:
        excluded = followers | self.regimens[members[0]]
        alternatives = [t for t in members if self.fit.courses[t] >= 20 and t not in excluded]
        if self.fit.courses[members[0]] >= 10 or not alternatives:
            return tuple(members)
        return (alternatives[0], *(t for t in members if t != alternatives[0]))

    def list_choices(self, members: list[int], followers: set[int]) -> list[int]:
        return [t for t in self.order if t in self.candidates and t not in members and (members or t not in followers)]

    def can_be_result(self, members: list[int], followers: set[int]) -> bool:
        return True

    def select_leading_set(self, followers: set[int]) -> Selection:
        return self.grow_leading_set(followers) if self.is_significant() else Selection()

    def grow_leading_set(self, followers: set[int]) -> Selection:
        draws, fallback = self.find_covered_draws(), Selection()
        members: list[int] = []
        reduced: list[int] = []
        reduced_step_count = 0
        for step in range(6):
            outside = self.list_choices(members, followers)
            if not outside:
                break
            covered = set().union(*(draws[t] for t in members))
            added = max(outside, key=lambda t: len(draws[t] - covered))
            adds_little = self.fit.courses[added] < 20 or step == 1 and len(draws[added] - covered) <= 40
            if fallback.members and adds_little:
                break
            if not self.is_minor(added, reduced):
                self.append_regimen(reduced, added)
                reduced_step_count += 1
            self.append_regimen(members, added)
            if not self.can_be_result(members, followers):
                continue
            probability = self.compute_list_probability(members, step + 1, draws)
            is_outnumbered = self.is_outnumbered(members)
            if probability >= (0.95 if step or is_outnumbered else 0.9):
                reduced_probability = self.compute_list_probability(reduced, reduced_step_count, draws)
                if len(reduced) < len(members) and reduced_probability >= 0.9:
                    return Selection(self.order_members(reduced, followers), reduced_probability)
                return Selection(self.order_members(members, followers), probability)
            if len(members) == 1 and probability >= 0.8 and not is_outnumbered:
                fallback = Selection(tuple(members), probability, is_tentative=True)
        return fallback
