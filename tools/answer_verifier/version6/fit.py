"""The calculation of a fit and of its contrasts, in the section Fits of method-6-verdict.md."""

from dataclasses import dataclass
from math import sqrt

from ..pooling import sum_in_order
from ..version4.numerics import Matrix, Vector
from .cells import Cell

Terms = list[tuple[int, float]]


@dataclass(frozen=True)
class ModelStratum:
    cells: list[Cell]
    is_borrowed: bool
    interaction_variance: float
    target_weight: float


def factorize_in_place(A: Matrix) -> None:
    for g, row in enumerate(A):
        for h in range(g + 1):
            v = row[h]
            for i in range(h):
                v -= row[i] * A[h][i]
            row[h] = v / A[h][h] if h < g else sqrt(v)


def solve_in_place(A: Matrix, u: Vector) -> None:
    for g, row in enumerate(A):
        for h in range(g):
            u[g] -= row[h] * u[h]
        u[g] /= row[g]


class Fit:
    def __init__(self, strata: list[ModelStratum], prior_variances: Vector) -> None:
        self.strata = strata
        self.mean: Vector = []
        self.variance: Vector = []
        self.L: Matrix = []
        A = [[0.0] * g + [0.01] for g in range(len(strata))]
        z = [0.0] * len(strata)
        for t, prior_variance in enumerate(prior_variances):
            self.add_therapy([stratum.cells[t] for stratum in strata], prior_variance, A, z)
        factorize_in_place(A)
        solve_in_place(A, z)
        for t, L in enumerate(self.L):
            solve_in_place(A, L)
            for g in range(len(strata)):
                self.mean[t] -= L[g] * z[g]

    def add_therapy(self, cells: list[Cell], prior_variance: float, A: Matrix, z: Vector) -> None:
        precision = 1 / prior_variance
        common = 1.0
        score = 0.0
        own_mean = 0.0
        own_variance = 0.0
        w: Vector = []
        L: Vector = []
        for g, (stratum, cell) in enumerate(zip(self.strata, cells)):
            T = stratum.target_weight
            w.append(cell.precision / (1 + cell.precision * stratum.interaction_variance))
            precision += w[g]
            score += w[g] * cell.estimate
            gain = w[g] * stratum.interaction_variance
            L.append(gain * T)
            common -= L[g]
            own_mean += L[g] * cell.estimate
            own_variance += T * T * stratum.interaction_variance * (1 - gain)
        effect = score / precision
        for g, cell in enumerate(cells):
            share = w[g] / precision
            z[g] += w[g] * (cell.estimate - effect)
            A[g][g] += w[g]
            for h in range(g + 1):
                A[g][h] -= share * w[h]
            L[g] += common * share
        self.mean.append(own_mean + common * effect)
        self.variance.append(own_variance + common * common / precision)
        self.L.append(L)

    def compute_contrast_mean(self, terms: Terms) -> float:
        return sum_in_order(k * self.mean[t] for t, k in terms)

    def compute_contrast_variance(self, terms: Terms) -> float:
        variance = sum_in_order(k * k * (self.variance[t] + 0.01) for t, k in terms)
        for g in range(len(self.strata)):
            loading = sum_in_order(k * self.L[t][g] for t, k in terms)
            variance += loading * loading
        return variance
