"""The section Model of method-4-posterior.md. The indexes g, i, j and k range over the model's groups and therapies."""

from dataclasses import dataclass

from ..pooling import clamp, sum_in_order
from .numerics import (
    Cholesky, Matrix, Vector, average_variance, build_zero_matrix, dot, exp, expit, limit, log, logit, normalize_weights, to_real, v,
)
from .sums import REMAINDER, Counts, Group


class Cells:
    """The cells of the model, and the section "Correlation within sites". Each of groups has a cell with N > 0."""

    def __init__(self, groups: list[Group], counts: Counts) -> None:
        self.groups = groups
        self.therapies = [t for t in counts.therapies if any(group.cells[t].N > 0 for group in groups)]
        self.sums = [[group.cells[t] for t in self.therapies] for group in groups]
        self.n = [[cell.n for cell in row] for row in self.sums]
        self.p = [[clamp(to_real(cell.Y) / cell.n, 0, 1) if cell.n else 0.0 for cell in row] for row in self.sums]
        group_rate = [(dot(n, p) + 0.5) / (sum_in_order(n) + 1) for n, p in zip(self.n, self.p)]
        self.group_share = normalize_weights([group.patients for group in groups])
        self.use = normalize_weights([max(counts.exact[t] + counts.noisy[t], 1) for t in self.therapies])
        self.correlation = self.estimate_correlation()
        self.mean_rate = dot(self.group_share, group_rate)
        self.site_variance = self.correlation / v(self.mean_rate)
        self.m, self.eta = (build_zero_matrix(len(groups), len(self.therapies)) for _ in range(2))
        for g, row in enumerate(self.sums):
            for i, cell in enumerate(row):
                x = (cell.n * self.p[g][i] + 2 * group_rate[g]) / (cell.n + 2)
                self.m[g][i], self.eta[g][i] = cell.compute_size(self.correlation, 1 / v(x) - 2), limit(logit(x))

    def estimate_correlation(self) -> float:
        s1 = s2 = s3 = 0.0
        for row, rates in zip(self.sums, self.p):
            for cell, p in zip(row, rates):
                if 0 < p < 1:
                    pairs = to_real(cell.SS + 2 * cell.SF + cell.FF)
                    h = min(pairs / (cell.n * cell.n), 1)
                    x = to_real(cell.SS) * (1 - p) * (1 - p) - to_real(2 * cell.SF) * p * (1 - p) + to_real(cell.FF) * p * p
                    s1 += x / v(p) + h * to_real(cell.B)
                    s2 += pairs * (1 - h)
                    s3 += to_real(cell.PP) * (1 - h)
        x = max((s1 + 4) / (s2 + 200), 0.005)
        return min(x + max(x - 0.02, 0) * 8 / (s2 * s2 / max(s3, 1) + 1), 1)


def scale_odds(p: float, odds_ratio: float) -> float:
    return p * odds_ratio / (1 - p + p * odds_ratio)


def build_comparison_matrix(cells: Cells, g: int) -> Matrix:
    """Return the K of group g."""
    T = len(cells.therapies)
    K = build_zero_matrix(T, T)
    for i, a in enumerate(cells.therapies):
        for j, b in enumerate(cells.therapies[:i]):
            K[i][j] = K[j][i] = -to_real(max(cells.groups[g].W[a][b], 0))
    for i in range(T):
        K[i][i] = sum_in_order(-K[i][j] for j in range(T) if j != i)
    return K


def compute_information_total(cells: Cells, g: int, K: Matrix) -> float:
    """Return the x of group g."""
    n, variances, diagonal = cells.n[g], [v(expit(element)) for element in cells.eta[g]], [row[i] for i, row in enumerate(K)]
    return max(dot(n, variances), dot(diagonal, variances) / (sum_in_order(diagonal) + 0.01) * sum_in_order(n))


def add_comparison_noise(M: Matrix, cells: Cells, g: int, K: Matrix) -> None:
    """Add the terms of group g to the lower triangle of M."""
    bounds = [sum_in_order([0.01, *(element * element / (K[j][j] + 0.01) for j, element in enumerate(row))]) for row in K]
    d = [0.95 / max(count, bound) for count, bound in zip(cells.n[g], bounds)]
    variance = compute_information_total(cells, g, K) / sum_in_order(cells.m[g])
    for i, row in enumerate(K):
        weighted = [element * weight for element, weight in zip(row, d)]
        for j in range(i + 1):
            M[i][j] += variance * (row[j] - dot(weighted, K[j]))


def compute_kappa(cells: Cells, counts: Counts, y: float) -> float:
    eta = cells.eta[0]
    x = sum_in_order(eta) / len(eta)
    spread = max(dot(eta, eta) / len(eta) - x * x, 0)
    return y - counts.uncompared / counts.patients * max(y - 0.35 * spread, 0)


def refine_shifts(cells: Cells, shifts: Vector, A: Matrix, L: Cholesky, gain: Matrix) -> Vector:
    """Return b after one pass of the loop that starts with b = shifts."""
    D, odds_ratios = [0.0] * len(shifts), list(map(exp, shifts))
    for group, p in zip(cells.groups, cells.p):
        for i, a in enumerate(cells.therapies):
            D[i] += to_real(group.cells[a].U)
            for j, b in enumerate(cells.therapies[:i]):
                x = to_real(group.W[a][b]) * (scale_odds(p[i], odds_ratios[j]) - scale_odds(p[j], odds_ratios[i]))
                D[i] -= x
                D[j] += x
    y = L.solve_lower([element - dot(row, shifts) for element, row in zip(D, A)])
    return [limit(-dot(row, y)) for row in gain]


def compute_residual_variances(b: Vector) -> tuple[float, Vector]:
    """Return residual, and the x*x that each H[i][i] gains."""
    excesses = (2 * max(abs(shift) - 1, 0) for shift in b)
    return 0.1225 * dot(b, b) / len(b), [x * x for x in excesses]


@dataclass(frozen=True)
class StrataLayout:
    """The pattern_reach of method 5, and the affinities of its first pattern."""

    pattern_reaches: Vector
    affinity: Matrix


@dataclass(frozen=True)
class Shifts:
    """The shifts b, and the lower triangle H of their covariance."""

    b: Vector
    H: Matrix
    residual: float
    layout: StrataLayout | None = None


def estimate_shifts_version4(cells: Cells, counts: Counts) -> Shifts:
    T, use, kappa = len(cells.therapies), cells.use, compute_kappa(cells, counts, 0.3 + cells.site_variance)
    A, M = build_zero_matrix(T, T), build_zero_matrix(T, T)
    for g, n in enumerate(cells.n):
        K = build_comparison_matrix(cells, g)
        slope = compute_information_total(cells, g, K) / sum_in_order(n)
        A = [[x + slope * element for x, element in zip(*rows)] for rows in zip(A, K)]
        add_comparison_noise(M, cells, g, K)
    for i in range(T):
        for j in range(i + 1):
            M[i][j] += kappa * dot(A[i], A[j])
        M[i][i] += 0.01
    L, averages, concentration = Cholesky(M, 0.01), [dot(use, row) for row in A], dot(use, use)
    gain = [L.solve_lower([kappa * (element - average) for element, average in zip(row, averages)]) for row in A]
    H = [[kappa * (concentration - use[i] - use[j]) - dot(gain[i], gain[j]) for j in range(i + 1)] for i in range(T)]
    b = [0.0] * T
    for _ in range(3):
        b = refine_shifts(cells, b, A, L, gain)
    residual, extrapolations = compute_residual_variances(b)
    for i, extrapolation in enumerate(extrapolations):
        H[i][i] += kappa + residual + extrapolation
    return Shifts(b, H, residual)


class Prior:
    """The result of prior(s)."""

    def __init__(self, shifts: Shifts, s: float, tail: Vector) -> None:
        L = Cholesky([[*row[:-1], row[-1] + (s + further)] for row, further in zip(shifts.H, tail)], s)
        self.Q = L.compute_inverse()
        self.score = [dot(row, shifts.b) for row in self.Q]
        self.term = -L.compute_logdet() - dot(self.score, shifts.b) / 2


class Solution:
    """The result of solve, for the precisions pi and the working responses z."""

    def __init__(self, prior: Prior, pi: Matrix, z: Matrix) -> None:
        T, G = len(prior.score), len(pi)
        self.prior, self.pi = prior, pi
        J, y = [row.copy() for row in prior.Q] + build_zero_matrix(G, T + G), prior.score + [0.0] * G
        for g in range(G):
            J[T + g][T + g] = 0.25
            for i, x in enumerate(pi[g]):
                J[T + g][i] = x
                J[T + g][T + g] += x
                J[i][i] += x
                y[T + g] += x * z[g][i]
                y[i] += x * z[g][i]
        self.F = Cholesky(J, 0.01)
        y = self.F.solve_lower(y)
        self.theta = self.F.solve_upper(y)
        self.log_likelihood = prior.term - self.F.compute_logdet() + dot(y, y) / 2

    def compute_effect_score(self, i: int) -> float:
        return dot(self.prior.Q[i], self.theta) - self.prior.score[i]

    def compute_information(self, a: float, x: Vector) -> float:
        y = self.F.solve_lower(x)
        return max(a - dot(y, y), 0)


def estimate_further_variance(u: float, c: float) -> float:
    return average_variance({0: 20, 2: 1}, lambda s: (s * u * u / (1 + s * c) - log(1 + s * c)) / 2)


class Effects:
    """The section "Effects and interactions"."""

    def __init__(self, cells: Cells, shifts: Shifts) -> None:
        T, G = len(cells.therapies), len(cells.groups)
        self.cells, self.eta = cells, [row.copy() for row in cells.eta]
        self.indexes = [(g, i) for g in range(G) for i in range(T)]
        self.tail, self.tail_error = [0.0] * T, [0.0] * T
        self.cell_tail, self.z, self.error = (build_zero_matrix(G, T) for _ in range(3))

        self.linearize_cells()
        self.interaction = 0.0
        if G > 1:
            self.interaction = self.estimate_interaction(Prior(shifts, 1, self.tail))
        pi = self.compute_precisions(self.interaction)
        self.effect = average_variance({0.1: 2, 0.35: 1, 0.8: 2, 2: 1}, lambda s: Solution(Prior(shifts, s, self.tail), pi, self.z).log_likelihood)
        self.set_tails(Solution(Prior(shifts, self.effect, self.tail), pi, self.z))

        prior = Prior(shifts, self.effect, self.tail)
        self.iv = [[self.interaction + x for x in row] for row in self.cell_tail]
        for _ in range(3):
            self.linearize_cells()
            self.solution = Solution(prior, self.compute_precisions(self.interaction), self.z)
            for g, i in self.indexes:
                x = self.solution.theta[T + g] + self.solution.theta[i]
                self.eta[g][i] = limit(-0.85 + x + self.iv[g][i] * self.solution.pi[g][i] * (self.z[g][i] - x))

    def linearize_cells(self) -> None:
        for g, i in self.indexes:
            if self.cells.m[g][i] > 0:
                x = expit(self.eta[g][i])
                self.z[g][i] = self.eta[g][i] + (self.cells.p[g][i] - x) / v(x) + 0.85
                self.error[g][i] = 1 / (self.cells.m[g][i] * v(x))

    def compute_precisions(self, s: float) -> Matrix:
        rows = zip(self.cells.m, self.error, self.cell_tail)
        return [[1 / (error + s + tail) if m > 0 else 0.0 for m, error, tail in zip(*row)] for row in rows]

    def estimate_interaction(self, prior: Prior) -> float:
        def compute_log_likelihood(s: float) -> float:
            pi, z = self.compute_precisions(s), self.z
            if self.cells.groups[0].code == REMAINDER:
                pi[0] = [0.0] * len(self.tail)
            x = sum_in_order(log(pi[g][i]) - pi[g][i] * z[g][i] * z[g][i] for g, i in self.indexes if pi[g][i] > 0)
            return Solution(prior, pi, z).log_likelihood + x / 2

        return average_variance({0.05: 1, 0.25: 1, 0.5: 1, 1: 1}, compute_log_likelihood)

    def set_tails(self, solution: Solution) -> None:
        T, G, theta = len(self.tail), len(self.cells.groups), solution.theta
        for i, row in enumerate(solution.prior.Q):
            u, c = solution.compute_effect_score(i), solution.compute_information(row[i], row + [0.0] * G)
            tail = self.tail[i] = estimate_further_variance(u, c)
            x = tail * u * (1 - self.effect * c) / (1 + tail * c)
            self.tail_error[i] = (1 - tail / 4) * x * x
        for g, i in self.indexes:
            pi = solution.pi[g][i]
            if G > 1 and pi > 0 and self.cells.groups[g].code != REMAINDER:
                c = solution.compute_information(pi, [pi if k in (i, T + g) else 0.0 for k in range(T + G)])
                self.cell_tail[g][i] = estimate_further_variance(pi * (self.z[g][i] - theta[T + g] - theta[i]), c)
