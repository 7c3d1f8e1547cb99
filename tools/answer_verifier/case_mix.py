"""The section "Case mix" of method versions 2 and 3."""

from dataclasses import dataclass
from math import floor, sqrt

from .pooling import Pool, Therapy, clamp, sum_in_order

Matrix = list[list[float]]


@dataclass(frozen=True)
class Contrast:
    form: float
    difference: float
    deviation: float
    extrapolation: float
    confounding: float = 0

    def compute_required_lead(self) -> float:
        return max(0.5 * self.confounding - 0.02, 0)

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


def carry_rate(rate: float, source: float, target: float) -> float:
    b, M = clamp(source, 0.02, 0.98), clamp(target, 0.02, 0.98)
    x = rate * M * (1 - b)
    return x / (x + (1 - rate) * (1 - M) * b)


def build_equations(pool: Pool, v: float, is_single_stratum: bool) -> tuple[Matrix, list[float], list[float], float]:
    """Return A, B, own and E."""
    indexes = range(len(pool.therapies))
    P = [[0.0 for _ in indexes] for _ in indexes]
    B, X, Y = ([0.0 for _ in indexes] for _ in range(3))
    E, J = 0.0, 0.5 * pool.tau2 * v * v
    for packet in pool.packets:
        if is_single_stratum and (s := packet["noise_variance"]) > 0:
            r, c = [float(x) for x in packet["responders"]], [float(t.get_counts(packet)[1]) for t in pool.therapies]
            N, R = sum_in_order(c), sum_in_order(r)
            Z = max(N, float(packet["patient_count"]))
            z = Z / len(indexes)
            g = 1 / pool.limit_design_effect(v + J * z + s * (1 - 2 * v + 2 * s / (Z * z)) / z, v, z)
            E -= g * Z
            for a in indexes:
                B[a] += g / Z * (r[a] * N - c[a] * R)
                for b in range(a):
                    P[a][b] += g / Z * c[a] * c[b]
        V = [overlap / 16 for overlap in packet["overlap"]]
        positive = [a for a in indexes if V[a] > 0]
        if len(positive) < 2:
            continue
        S, Q = sum_in_order(V), compute_dot_product(V, V)
        g = 1 / pool.limit_design_effect(v + J * Q / (S - Q / S), v, Q / (S - Q / S))
        E += g * S
        u = [x / (S - 2 * x) if S - 2 * x > 0 else x * 1024 for x in V]
        U = sum_in_order([1, *u])
        h = g * S / packet["patient_count"]
        for a in positive:
            X[a] += h * packet["responders"][a]
            Y[a] += h * (packet["responders"][a] + packet["non_responders"][a])
            B[a] += g * (packet["excess"][a] / 16)
            for b in indexes:
                P[a][b] += g / U * u[a] * V[b]
    A = [[-max(P[a][b] + P[b][a], 0.0) for b in indexes] for a in indexes]
    for a in indexes:
        A[a][a] = sum_in_order([100, *(-A[a][b] for b in indexes if b != a)])
        B[a] += 100 * pool.therapies[a].rate
    return A, B, [(X[t.index] + 100 * t.rate) / (Y[t.index] + 100) for t in pool.therapies], E


def solve_advantages(pool: Pool, A: Matrix, B: list[float], C: Matrix, own: list[float]) -> list[float]:
    """Return d."""

    def compute_average(values: list[float]) -> float:
        return compute_dot_product([t.n for t in pool.therapies], values) / max(pool.total, 1)

    def solve_equations(F: list[float]) -> list[float]:
        e = [compute_dot_product(row, F) for row in C]
        average = compute_average(e)
        return [x - average for x in e]

    d, q = solve_equations(B), compute_average(own)
    B = [B[a] + 100 * (d[a] - pool.therapies[a].rate) for a in range(len(B))]
    for _ in range(2):
        F = B.copy()
        for a in range(len(B)):
            for b in range(a):
                x = A[a][b] * (carry_rate(own[a], q, own[b] - d[b]) - carry_rate(own[b], q, own[a] - d[a]) - (d[a] - d[b]))
                F[a] += x
                F[b] -= x
        d = solve_equations(F)
    return d


def count_sites(pool: Pool, is_single_stratum: bool) -> list[int]:
    """Return comparing of method version 3, remove from each therapy's sites those that noise can explain, and set its secure_sites."""
    noisy_packets = [packet for packet in pool.packets if packet["noise_variance"] > 0]
    noise = sqrt(sum(2 * packet["noise_variance"] for packet in noisy_packets))
    comparing = []
    for t in pool.therapies:
        counts = [t.get_counts(packet)[1] for packet in noisy_packets]
        positive_count, total = sum(c > 0 for c in counts), sum_in_order(counts)
        real_count, secure_count = (0 if total < z * noise else 1 if total - max([0, *counts]) < z * noise else positive_count for z in (3, 4.5))
        t.sites, t.secure_sites = t.sites - positive_count + real_count, t.sites - positive_count + secure_count
        comparing.append(sum(packet["overlap"][t.index] > 0 for packet in pool.packets) + (real_count if is_single_stratum else 0))
    return comparing


def compute_supports(pool: Pool) -> list[float]:
    """Return support of method version 3."""
    CC, OWN, OV = ([0.0 for _ in pool.therapies] for _ in range(3))
    top = bottom = 0.0
    for packet in pool.packets:
        if packet["noise_variance"] == 0:
            counts = [t.get_counts(packet)[1] for t in pool.therapies]
            N = sum_in_order(counts)
            top += max(N - 20, 0)
            bottom += N
            for t, c in enumerate(counts):
                CC[t] += c
                OWN[t] += c * c / N
                OV[t] += packet["overlap"][t] / 16
    even = {t: CC[t] - OWN[t] for t in range(len(CC)) if CC[t] - OWN[t] >= 20}
    share = max([0.9 * top / max(bottom, 1), *((OV[t] - 0.5 * sqrt(e)) / e for t, e in even.items())])
    support = [1.0 for _ in CC]
    for t, e in even.items() if share > 0 else ():
        lost = max(e - (OV[t] + 0.5 * sqrt(e)) / share, 0)
        for u in range(len(CC)):
            x = OWN[t] if u == t else bottom - CC[t] - e
            support[u] = min(support[u], x / (x + lost))
    return support


def compute_dispersion(pool: Pool, v: float) -> float:
    """Return dispersion of method version 3."""
    capacity, top, bottom = min(1 / (pool.tau2 * v), 50), 1.0, 1
    for t in pool.therapies:
        counts = [t.get_counts(packet) for packet in pool.packets if packet["noise_variance"] == 0]
        terms = [(r - c * t.rate) * (r - c * t.rate) / (c * (capacity + (c - 1))) for r, c in counts if c > 0]
        top += sum_in_order(terms) * capacity / (t.rate * (1 - t.rate))
        bottom += max(len(terms) - 1, 0)
    return max(floor(8 * top / bottom) / 8, 1)


class CaseMix:
    """The adjusted rates of a pool, and the contrasts between them."""

    def __init__(self, pool: Pool, is_single_stratum: bool) -> None:
        self.therapies = therapies = pool.therapies
        p = clamp(pool.m, 0.02, 0.98)
        self.v = p * (1 - p)
        A, B, own, self.E = build_equations(pool, self.v, is_single_stratum)
        self.C = [row.copy() for row in A]
        invert_in_place(self.C)
        d = solve_advantages(pool, A, B, self.C, own)

        top = W = 0.0
        for packet in pool.packets:
            c = [t.get_counts(packet)[1] for t in therapies]
            N, R = sum_in_order(c), sum_in_order(packet["responders"])
            if N > 0:
                D = pool.limit_design_effect(1 + (N - 1) * (pool.tau2 * self.v), 1, N)
                top += (R - compute_dot_product(c, d)) / D
                W += N / D
        self.W = max(W, 1)
        M = top / self.W + sum_in_order(6 * (pool.m - t.rate) for t in therapies) / max(pool.total, 1)
        self.adjusted = [carry_rate(own[t.index], own[t.index] - d[t.index], M) for t in therapies]
        self.unlimited = self.adjusted.copy()
        self.comparing = count_sites(pool, is_single_stratum) if pool.has_limits else [0 for _ in therapies]
        self.support, self.extra = [1.0 for _ in therapies], [0.0 for _ in therapies]
        self.dispersion = compute_dispersion(pool, self.v) if pool.has_limits else 1
        self.has_confounding = pool.has_limits and not is_single_stratum
        if self.has_confounding:
            self.support = compute_supports(pool)
            for t, (r, x, support) in enumerate(zip(own, self.adjusted, self.support, strict=True)):
                L, o = 1 + 3 * support, x * (1 - r) / (r * (1 - x))
                L = clamp(2 * L * L / max(o, 1 / o), 1, L)
                self.adjusted[t] = clamp(x, r / (r + (1 - r) * L), r * L / (r * L + (1 - r)))
                a, b = (x - self.adjusted[t]) / 2, 0.2 * max(1 - support / 0.7, 0)
                self.extra[t] = a * a + b * b

    def compute_contrast(self, a: Therapy, group: list[Therapy]) -> Contrast:
        """Compare a with group, which is in therapy order."""
        G = sum_in_order(t.n for t in group)
        w = [-t.n / G if t in group and t.n != 0 else 0.0 for t in self.therapies]
        w[a.index] += 1
        form = compute_dot_product(w, [compute_dot_product(row, w) for row in self.C])
        pooled_variance = sum_in_order(w[t.index] * w[t.index] * t.var for t in self.therapies)
        extra = sum_in_order(x * x * extra for x, extra in zip(w, self.extra, strict=True))
        s = compute_dot_product(w, [self.adjusted[t.index] - t.rate for t in self.therapies])
        confounding = sqrt(max(form - pooled_variance, 0) + extra + s * s / 16) if self.has_confounding else 0
        return Contrast(form, compute_dot_product(w, self.adjusted), sqrt(max(form, pooled_variance)), sqrt(extra), confounding)

    def compute_size(self, t: Therapy) -> float:
        s = self.adjusted[t.index] - t.rate
        form = self.compute_contrast(t, self.therapies).form
        scale = self.dispersion + 32 * max(1 - t.n / max(t.courses, 1), 0) * (self.dispersion - 1) / max(t.sites, 1)
        return min((t.n + 7) / scale, self.v / (scale * (form + self.v / (self.W + 7)) + s * s / 16 + self.extra[t.index]))
