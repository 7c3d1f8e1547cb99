"""The section Shifts of method-5-posterior.md. The indexes g, i, j and k range over the model's groups and therapies."""

from collections.abc import Iterator
from dataclasses import dataclass
from math import sqrt

from ..pooling import clamp, sum_in_order
from .model import Cells, Shifts, StrataLayout, add_comparison_noise, build_comparison_matrix, compute_kappa, compute_residual_variances, refine_shifts
from .numerics import Cholesky, Matrix, Vector, build_zero_matrix, dot, exp, expit, limit, log, normalize_weights, to_real, v
from .sums import Classification, Counts


def list_index_pairs(T: int) -> list[tuple[int, int]]:
    return [(i, j) for i in range(T) for j in range(i)]


def add_edge(A: Matrix, i: int, j: int, x: float) -> None:
    A[i][j] -= x
    A[j][i] -= x
    A[i][i] += x
    A[j][j] += x


def sum_pairs(matrix: Matrix) -> float:
    return sum_in_order(sum_in_order(row[:i]) for i, row in enumerate(matrix))


def compute_secant(a: float, b: float) -> float:
    return max((expit(a) - expit(b)) / (a - b), 0.01) if abs(a - b) > 0.01 else v(expit(a))


class Model:
    def __init__(self, D: Vector) -> None:
        self.D = D
        self.A, self.M = (build_zero_matrix(len(D), len(D)) for _ in range(2))


class Likelihood:
    """The result of likelihood(C). columns is the transpose of P."""

    def __init__(self, model: Model, C: Matrix) -> None:
        self.C = C
        self.columns = [[dot(row, column) for row in C] for column in zip(*model.A)]
        S = [row[:i + 1] for i, row in enumerate(model.M)]
        for i, row in enumerate(S):
            for j in range(i + 1):
                for a, p in zip(model.A[i], self.columns[j]):
                    row[j] += a * p
            row[i] += 0.01
        self.L = Cholesky(S, 0.01)
        self.y = self.L.solve_lower(model.D)
        self.value = -self.L.compute_logdet() - dot(self.y, self.y) / 2


class ShiftEstimate:
    """The result of shifts(C). cov is a lower triangle."""

    def __init__(self, likelihood: Likelihood, use: Vector) -> None:
        C, columns = likelihood.C, likelihood.columns
        mp, mc = [dot(use, column) for column in columns], [dot(use, column) for column in zip(*C)]
        x = dot(mc, use)
        gain = self.gain = [likelihood.L.solve_lower([element - average for element, average in zip(row, mp)]) for row in zip(*columns)]
        self.mean = [-dot(row, likelihood.y) for row in gain]
        self.cov = [[C[i][j] - mc[i] - mc[j] + x - dot(gain[i], gain[j]) for j in range(i + 1)] for i in range(len(C))]


def estimate_site_shifts(cells: Cells) -> tuple[Vector, Matrix]:
    """Return site_mean and site_cov."""
    T = len(cells.therapies)
    model = Model([0.0] * T)
    for g, eta in enumerate(cells.eta):
        K = build_comparison_matrix(cells, g)
        add_comparison_noise(model.M, cells, g, K)
        for i, cell in enumerate(cells.sums[g]):
            model.D[i] += to_real(cell.U) - dot(K[i], cells.p[g])
        for i, j in list_index_pairs(T):
            add_edge(model.A, i, j, -K[i][j] * compute_secant(eta[i], eta[j]))
    likelihood = Likelihood(model, [[0.1 + cells.site_variance if i == j else 0.0 for j in range(T)] for i in range(T)])
    estimate = ShiftEstimate(likelihood, cells.use)
    return refine_shifts(cells, estimate.mean, model.A, likelihood.L, estimate.gain), estimate.cov


@dataclass(frozen=True)
class Hypothesis:
    likelihood: Likelihood
    log_prior: float
    reaches: Vector


class Strata:
    """The section Strata, up to the hypotheses."""

    def __init__(self, cells: Cells, counts: Counts, site_mean: Vector) -> None:
        self.cells, self.T = cells, len(cells.therapies)
        self.pairs = list_index_pairs(self.T)
        self.c, self.o, self.own, self.base = (list(map(to_real, self.sum_groups(name))) for name in ("SC", "SO", "SP", "SR"))
        self.separate = [max(c - o - own, 0) / (c + 1e-9) for c, o, own in zip(self.c, self.o, self.own)]
        self.common = [(1 - x) * CN / max(AN, 1) for x, CN, AN in zip(self.separate, self.sum_groups("CN"), self.sum_groups("AN"))]
        kappa = compute_kappa(cells, counts, 0.3)
        self.least = [0.0 if counts.is_single_stratum else kappa * x for x in self.generate_least_ratios(counts)]
        self.scale = 0.0 if counts.is_single_stratum and sum_in_order(self.c) == 0 else kappa / 0.3
        self.mean_weight = float(sum(group.OQ for group in cells.groups)) / max(sum(group.OS for group in cells.groups), 1)
        x = sum_in_order(self.o) + 1e-9
        self.free = max(1 - 2 * dot(self.o, self.o) / (x * x), 0)

        self.virtual, self.slope, self.distance, self.difference, self.affinity = (build_zero_matrix(self.T, self.T) for _ in range(5))
        for g in range(len(cells.groups)):
            self.add_group(g, site_mean)
        k = 0.5 * sum_pairs(self.virtual) / (sum_pairs(self.distance) + 1e-9)
        for i, j in self.pairs:
            if (w := self.virtual[i][j]) > 0:
                self.slope[i][j] /= w
                self.difference[i][j] /= w
                self.affinity[i][j] = self.affinity[j][i] = exp(-k * self.distance[i][j] / w)
        for i in range(self.T):
            self.affinity[i][i] = 1

    def sum_groups(self, name: str) -> list[int]:
        """Return, for each therapy, the sum of the attribute name of its cells."""
        return [sum(getattr(cell, name) for cell in column) for column in zip(*self.cells.sums)]

    def generate_least_ratios(self, counts: Counts) -> Iterator[float]:
        """Yield the x of each least[i]."""
        all_courses = Classification(counts, 0).courses
        courses = [all_courses[t] for t in self.cells.therapies]
        largest = max(courses)
        for count, UO, FO, AN, AY in zip(courses, *map(self.sum_groups, ("UO", "FO", "AN", "AY"))):
            x = max(1 - to_real(UO) / (to_real(FO) + 1e-9) / 0.3, 0)
            if AN > 0 and largest >= 12 and count < min(largest, 20):
                x = max(x, 5 * clamp((self.cells.mean_rate - float(AY) / AN) / 0.1, 0, 1) * (1 - to_real(UO) / 10))
            yield x

    def add_group(self, g: int, site_mean: Vector) -> None:
        group, p, eta, therapies = self.cells.groups[g], self.cells.p[g], self.cells.eta[g], self.cells.therapies
        selection = [float(cell.CY) / max(cell.CN, 1) - float(cell.AY) / max(cell.AN, 1) for cell in self.cells.sums[g]]
        for i, j in self.pairs:
            w, s = to_real(group.SW[therapies[i]][therapies[j]]), compute_secant(eta[i], eta[j])
            x = w * (selection[i] - selection[j])
            self.base[i] += x
            self.base[j] -= x
            self.virtual[i][j] += w
            self.slope[i][j] += w * s
            self.distance[i][j] += to_real(group.SD[therapies[i]][therapies[j]])
            self.difference[i][j] += w * (p[i] - p[j] - s * (site_mean[i] - site_mean[j]))

    def build_pattern(self, Z: Matrix) -> Model:
        model = Model(self.base.copy())
        for i, j in self.pairs:
            w, z = self.virtual[i][j], Z[i][j]
            if w > 0:
                x = (w - z) * self.difference[i][j]
                model.D[i] += x
                model.D[j] -= x
                add_edge(model.A, i, j, z * self.slope[i][j])
                x = min(self.common[i], self.common[j]) * min(z / w, 1)
                add_edge(model.M, i, j, z * self.slope[i][j] * self.mean_weight * (1 - 0.98 * x))
        for i in range(self.T):
            x = 0.15 * self.free * self.separate[i] * self.o[i]
            model.M[i][i] += x * x
        return model

    def add_own_variances(self, C: Matrix, s: float) -> Matrix:
        for i, least in enumerate(self.least):
            C[i][i] += max(self.scale * s, least)
        return C

    def balance_weights(self, affinity: Matrix, f: Vector) -> tuple[Matrix, Vector]:
        """Return the pair weights Z for affinity, and the next factors f."""
        Z = build_zero_matrix(self.T, self.T)
        for i, j in self.pairs:
            Z[i][j] = Z[j][i] = self.virtual[i][j] * max(affinity[i][j], 0.001)
        for _ in range(10):
            f = [sqrt(factor * o / (dot(row, f) + 1e-9)) for factor, o, row in zip(f, self.o, Z)]
        for i, j in self.pairs:
            Z[i][j] = Z[i][j] * f[i] * f[j]
        return Z, f

    def generate_reaches(self, f: Vector) -> Iterator[float]:
        for factor, own, o, c in zip(f, self.own, self.o, self.c):
            even = c * own / (own + o + 1e-9)
            yield (even + 1e-9) / (max(min(factor * factor * own, c - o), even) + 1e-9)

    def generate_hypotheses(self) -> Iterator[Hypothesis]:
        model = self.build_pattern(self.virtual)
        for s, weight in ((0.03, 3.5), (0.3, 0.5)):
            yield Hypothesis(Likelihood(model, self.add_own_variances(build_zero_matrix(self.T, self.T), s)), log(weight), [1.0] * self.T)
        total, affinity, f = sum_in_order(self.c), self.affinity, [1.0] * self.T
        if dot(self.separate, self.c) <= 0.03 * total:
            return
        for _ in range(4):
            Z, f = self.balance_weights(affinity, f)
            explained = surplus = 0.0
            for factor, own, o, c in zip(f, self.own, self.o, self.c):
                x = factor * factor * own + o
                explained += min(x, c) - min(own + o, c)
                surplus += min(max(x - c, 0), 0.2 * c)
            z = surplus / total / 0.06
            if z > 3:
                return
            lengths = [sqrt(self.scale * 0.5 / dot(row, row)) for row in affinity]
            rows = [[element * x for element in row] for x, row in zip(lengths, affinity)]
            C = self.add_own_variances([[dot(a, b) for b in rows] for a in rows], 0.04)
            yield Hypothesis(Likelihood(self.build_pattern(Z), C), 15 * (1 - self.mean_weight) * explained / total - z * z / 2, list(self.generate_reaches(f)))
            affinity = [[x * x * x for x in row] for row in affinity]


def average_hypotheses(hypotheses: list[Hypothesis], use: Vector) -> tuple[Vector, Matrix, Vector]:
    """Return strata_mean, strata_cov and pattern_reach."""
    scores = [0.5 * hypothesis.likelihood.value + hypothesis.log_prior for hypothesis in hypotheses]
    retained = [(w, hypothesis) for score, hypothesis in zip(scores, hypotheses) if (w := exp(score - max(scores))) >= 0.01]
    weights = normalize_weights([w for w, _ in retained])
    estimates = [ShiftEstimate(hypothesis.likelihood, use) for _, hypothesis in retained]
    mean = [dot(weights, means) for means in zip(*(estimate.mean for estimate in estimates))]
    cov = [[dot(weights, elements) for elements in zip(*rows)] for rows in zip(*(estimate.cov for estimate in estimates))]
    for w, estimate in zip(weights, estimates):
        for i, row in enumerate(cov):
            for j in range(i + 1):
                row[j] += w * (estimate.mean[i] - mean[i]) * (estimate.mean[j] - mean[j])
    return mean, cov, [dot(weights, reaches) for reaches in zip(*(hypothesis.reaches for _, hypothesis in retained))]


def estimate_shifts_version5(cells: Cells, counts: Counts) -> Shifts:
    site_mean, site_cov = estimate_site_shifts(cells)
    strata = Strata(cells, counts, site_mean)
    strata_mean, strata_cov, pattern_reaches = average_hypotheses(list(strata.generate_hypotheses()), cells.use)
    b = [limit(x + y) for x, y in zip(site_mean, strata_mean)]
    H = [[x + y for x, y in zip(*rows)] for rows in zip(site_cov, strata_cov)]
    residual, extrapolations = compute_residual_variances(b)
    for i, extrapolation in enumerate(extrapolations):
        H[i][i] += residual + extrapolation
    return Shifts(b, H, residual, StrataLayout(pattern_reaches, strata.affinity))
