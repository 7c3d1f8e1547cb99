"""The sections Results and Contrasts of method-4-posterior.md."""

from dataclasses import dataclass
from math import sqrt

from ..pooling import sum_in_order
from .model import Cells, Effects, estimate_shifts_version4
from .numerics import Matrix, Vector, build_zero_matrix, dot, expit, limit, logit, normalize_weights, v
from .shifts_version5 import estimate_shifts_version5
from .strata_version5 import BoundTherapies, find_bound_therapies
from .sums import REMAINDER, Classification, Group, Sums

SHIFT_ESTIMATORS = {4: estimate_shifts_version4, 5: estimate_shifts_version5}


@dataclass(frozen=True)
class Lead:
    mean: float
    deviation: float


@dataclass(frozen=True)
class Comparison:
    z_score: float
    benefit: Lead


def compute_target(cells: Cells, own_group: Group | None) -> Vector:
    if own_group:
        return [float(group is own_group) for group in cells.groups]
    if cells.groups[0].code != REMAINDER:
        return cells.group_share
    x, *others = cells.group_share
    return [x * x, *(share + x * (1 - x) / len(others) for share in others)]


def compute_quadratic_form(w: Vector, matrix: Matrix) -> float:
    return max(sum_in_order(x * dot(w, row) for x, row in zip(w, matrix) if x), 1e-9)


class Fit:
    """The posterior of sums, by therapy of the network."""

    def __init__(self, sums: Sums) -> None:
        self.sums, self.counts, self.therapies = sums, sums.counts, sums.counts.therapies
        count, classification = len(self.therapies), Classification(self.counts, 0)
        groups = [group for group in sums.groups.values() if any(cell.N > 0 for cell in group.cells)]
        own_group = next((group for group in groups if group.code == sums.own and group.block_count >= 3), None)
        self.own_type, self.correlation, self.residual = own_group is not None, 0.0, 0.0
        self.rate, self.log_odds, self.prior_variance, self.equivalent = ([0.0] * count for _ in range(4))
        self.covariance, self.R = build_zero_matrix(count, count), build_zero_matrix(count, count)
        self.confined: set[int] = set()
        self.bound = BoundTherapies()
        self.given_in_own = {t for group in groups if group.code == sums.own for t in self.therapies if group.cells[t].N > 0}
        if groups:
            cells = Cells(groups, self.counts)
            shifts = SHIFT_ESTIMATORS[sums.method_version](cells, self.counts)
            self.correlation, self.residual = cells.correlation, shifts.residual
            target = compute_target(cells, own_group)
            self.set_estimates(Effects(cells, shifts), target)
            block_reaches = self.allow_for_confinement(cells, target)
            if shifts.layout:
                self.bound = find_bound_therapies(cells, block_reaches, shifts.layout)
            self.add_shared_errors(0.5 * cells.site_variance / self.counts.packet_count)

        self.weighted = [sum_in_order(group.cells[t].n for group in groups) for t in self.therapies]
        self.effective = [sum_in_order(group.cells[t].compute_size(0.02, 3) for group in groups) for t in self.therapies]
        self.precise = {t for t in self.therapies if self.effective[t] >= 4.5}
        self.set_classification(classification)
        if own_group:
            self.weighted = [min(x, cell.n + 4) for x, cell in zip(self.weighted, own_group.cells)]
            self.effective = [min(x, cell.compute_size(0.02, 3) + 4) for x, cell in zip(self.effective, own_group.cells)]

    def set_classification(self, classification: Classification) -> None:
        self.courses, self.sites, self.observed = classification.courses, classification.sites, classification.observed
        self.shown = {t for t in self.observed & self.precise if self.sites[t] >= 2}

    def set_estimates(self, effects: Effects, target: Vector) -> None:
        """Set rate, log_odds, prior_variance and the lower triangle of covariance."""
        modeled, solution = effects.cells.therapies, effects.solution
        T, theta, Q = len(modeled), solution.theta, solution.prior.Q
        for t in self.therapies:
            self.log_odds[t] = limit(-0.85 + dot(target, theta[T:]))
            self.rate[t] = expit(self.log_odds[t])
            self.prior_variance[t] = self.covariance[t][t] = effects.effect + effects.interaction * dot(target, target)
        slope: Vector = []
        gradient: Matrix = []
        for i, t in enumerate(modeled):
            variance = effects.effect + effects.tail[i]
            e = variance * solution.compute_effect_score(i)
            x = [expit(limit(row[i] - theta[i] + e)) for row in effects.eta]
            self.rate[t] = dot(target, x)
            self.log_odds[t] = logit(self.rate[t])
            w = [share * v(rate) / v(self.rate[t]) for share, rate in zip(target, x)]
            slope.append(sum_in_order(w) * variance)
            y, own_variance = [0.0] * len(theta), effects.tail_error[i]
            for g, share in enumerate(target):
                k = effects.iv[g][i] * solution.pi[g][i]
                y[T + g] = w[g] * (1 - k)
                y[i] -= w[g] * k
                own_variance += w[g] * w[g] * effects.iv[g][i] * (1 - k)
                self.prior_variance[t] += share * share * effects.cell_tail[g][i]
            self.prior_variance[t] += effects.tail[i]
            for j in range(T):
                y[j] += slope[i] * Q[i][j]
            gradient.append(solution.F.solve_lower(y))
            for j in range(i + 1):
                self.covariance[t][modeled[j]] = dot(gradient[i], gradient[j]) - slope[i] * slope[j] * Q[i][j]
            self.covariance[t][t] += own_variance + sum_in_order(w) * slope[i]

    def allow_for_confinement(self, cells: Cells, target: Vector) -> Vector:
        """Return reach + empty for each therapy of the model."""
        block_reaches = []
        for t in cells.therapies:
            pairs = [(share, group.cells[t]) for share, group in zip(target, cells.groups)]
            reach = sum_in_order(share * cell.compute_reach() for share, cell in pairs if cell.N > 0)
            empty = sum_in_order(share for share, cell in pairs if cell.N <= 0)
            if reach < 0.5:
                self.confined.add(t)
            d = 1.5 * max(1 - (reach + empty) / 0.33, 0)
            self.covariance[t][t] += d * d
            block_reaches.append(reach + empty)
        return block_reaches

    def add_shared_errors(self, common: float) -> None:
        """Add the errors from shared sites and shared courses to covariance, make it symmetric, and set R and equivalent."""
        covariance, R = self.covariance, self.R
        for a in self.therapies:
            covariance[a][a], R[a][a] = max(covariance[a][a], 0) + common, 1
            self.equivalent[a] = 1 + 1 / (covariance[a][a] * v(self.rate[a]))
            for b in range(a):
                R[a][b] = R[b][a] = 0.98 * sqrt(self.counts.get_partner_share(a, b) * self.counts.get_partner_share(b, a))
                x = covariance[a][b] + common
                covariance[a][b] = covariance[b][a] = x + R[a][b] * (sqrt(covariance[a][a] * covariance[b][b]) - x)

    def get_total_covariance(self, a: int, b: int) -> float:
        """Return V[a][b]."""
        return self.covariance[a][b] + 0.01 * self.R[a][b]

    def compute_pair_deviation(self, a: int, b: int) -> float:
        V = self.get_total_covariance
        return sqrt(max(V(a, a) + V(b, b) - 2 * V(a, b), 1e-9))

    def compute_lead(self, a: int, p: float, d: float) -> Lead:
        mean = self.rate[a] - p
        if abs(mean) > 0.001:
            return Lead(mean, mean / (self.log_odds[a] - logit(p)) * d)
        return Lead(mean, v(p) * d)

    def compute_contrast(self, a: int, b: int) -> Lead:
        return self.compute_lead(a, self.rate[b], self.compute_pair_deviation(a, b))

    def compare_with_average(self, a: int, others: set[int]) -> Comparison | None:
        w = [0.0 for _ in self.therapies]
        for t in others:
            if t in self.observed or self.courses[t] > 0:
                w[t] = self.effective[t] * (1 - self.counts.get_partner_share(t, a))
        if sum_in_order(w) <= 0:
            return None
        w = normalize_weights(w)
        other_rate, w[a] = dot(w, self.rate), -1
        variance, unit = compute_quadratic_form(w, self.covariance), compute_quadratic_form(w, self.R)
        prior_variance = dot([weight * weight for weight in w], self.prior_variance)
        x = max(1 - variance / (prior_variance * unit / dot(w, w)), 0.1)
        y = max(1 - x * self.residual * unit / (2 * variance), 0.1)
        return Comparison(-dot(w, self.log_odds) / sqrt(variance * x * y), self.compute_lead(a, other_rate, sqrt(variance + 0.01 * unit)))
