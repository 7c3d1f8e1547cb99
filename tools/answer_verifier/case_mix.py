"""The section "Case mix" of method version 2."""

from dataclasses import dataclass
from math import sqrt

from .pooling import Pool, Therapy, clamp, sum_in_order

Matrix = list[list[float]]


@dataclass(frozen=True)
class Contrast:
    form: float
    difference: float
    deviation: float

    def is_ahead(self, z: float, x: float, k: float) -> bool:
        return self.difference + k * self.deviation >= max(z * self.deviation, x)


def compute_dot_product(left: list[float], right: list[float]) -> float:
    return sum_in_order(x * y for x, y in zip(left, right, strict=True))


def invert_in_place(C: Matrix) -> None:
    for k in range(len(C)):
        x, C[k][k] = 1 / C[k][k], 1.0
        C[k] = [element * x for element in C[k]]
        for i in range(len(C)):
            if i != k:
                f, C[i][k] = C[i][k], 0.0
                C[i] = [element - f * pivot for element, pivot in zip(C[i], C[k])]


def build_equations(pool: Pool, v: float) -> tuple[Matrix, list[float]]:
    """Return A and B."""
    indexes = range(len(pool.therapies))
    P = [[0.0 for _ in indexes] for _ in indexes]
    B = [0.0 for _ in indexes]
    for packet in pool.packets:
        V = [overlap / 16 for overlap in packet["overlap"]]
        positive = [a for a in indexes if V[a] > 0]
        if len(positive) < 2:
            continue
        S, Q = sum_in_order(V), compute_dot_product(V, V)
        g = 1 / (v + 0.5 * pool.tau2 * v * v * Q / (S - Q / S))
        u = [x / (S - 2 * x) if S - 2 * x > 0 else x * 1024 for x in V]
        U = sum_in_order([1, *u])
        for a in positive:
            B[a] += g * (packet["excess"][a] / 16)
            for b in indexes:
                P[a][b] += g / U * u[a] * V[b]
    A = [[-(P[a][b] + P[b][a]) for b in indexes] for a in indexes]
    for a in indexes:
        A[a][a] = sum_in_order([100, *(-A[a][b] for b in indexes if b != a)])
        B[a] += 100 * pool.therapies[a].rate
    return A, B


class CaseMix:
    """The adjusted rates of a pool, and the contrasts between them."""

    def __init__(self, pool: Pool) -> None:
        self.therapies = therapies = pool.therapies
        p = clamp(pool.m, 0.02, 0.98)
        self.v = p * (1 - p)
        self.C, B = build_equations(pool, self.v)
        invert_in_place(self.C)
        B = [B[t.index] + 100 * (compute_dot_product(self.C[t.index], B) - t.rate) for t in therapies]
        e = [compute_dot_product(row, B) for row in self.C]
        average = compute_dot_product([t.n for t in therapies], e) / max(pool.total, 1)
        d = [x - average for x in e]

        top = W = 0.0
        for packet in pool.packets:
            c = [t.get_counts(packet)[1] for t in therapies]
            N, R = sum_in_order(c), sum_in_order(packet["responders"])
            if N > 0:
                D = 1 + (N - 1) * (pool.tau2 * self.v)
                top += (R - compute_dot_product(c, d)) / D
                W += N / D
        self.W = max(W, 1)
        M = clamp(top / self.W + sum_in_order(6 * (pool.m - t.rate) for t in therapies) / max(pool.total, 1), 0.02, 0.98)
        self.adjusted: list[float] = []
        for t in therapies:
            b = clamp(t.rate - d[t.index], 0.02, 0.98)
            x = t.rate * M * (1 - b)
            self.adjusted.append(x / (x + (1 - t.rate) * (1 - M) * b))

    def compute_contrast(self, a: Therapy, group: list[Therapy]) -> Contrast:
        """Compare a with group, which is in therapy order."""
        G = sum_in_order(t.n for t in group)
        w = [-t.n / G if t in group and t.n != 0 else 0.0 for t in self.therapies]
        w[a.index] += 1
        form = compute_dot_product(w, [compute_dot_product(row, w) for row in self.C])
        pooled_variance = sum_in_order(w[t.index] * w[t.index] * t.var for t in self.therapies)
        return Contrast(form, compute_dot_product(w, self.adjusted), sqrt(max(form, pooled_variance)))

    def compute_size(self, t: Therapy) -> float:
        s = self.adjusted[t.index] - t.rate
        return min(t.n + 7, self.v / (self.compute_contrast(t, self.therapies).form + self.v / (self.W + 7) + s * s / 16))
