"""The section Sums of method-5-posterior.md."""

from math import floor, sqrt

from ..document import JsonObject
from ..pooling import sum_in_order
from .numerics import Vector, clamp_to_fixed, dot, exp, log, to_fixed
from .sums import Group, compute_block_weight, compute_noisy_weight, fit_virtual_stratum, list_course_counts


def compute_single_stratum_ratio(block: JsonObject, t: int, total: int) -> float:
    r, o = block["responders"][t], block["overlap"][t] / 16
    c, expected, tolerance = float(r + block["non_responders"][t]), r - block["excess"][t] / 16, 0.501 / 16
    if o == 0 or 6 * (c - o) <= c:
        return 0
    k = c / (c - o)
    nearest = floor(c * k + 0.5)
    sizes = [
        n for n in range(nearest - 1, nearest + 2)
        if c <= n <= total and abs(c * (n - c) / n - o) <= tolerance and abs(c * floor(expected * n / c + 0.5) / n - expected) <= tolerance
    ]
    if not sizes:
        return -0.7
    x = (1 - k * k * k / 256) * (1 - exp(-0.1 * (c - 1)))
    return 0 if total in sizes else log((1 - x / 2) / (1 - x))


class GroupVersion5(Group):
    def add_comparisons(self, block: JsonObject, packet_counts: list[int]) -> None:
        course_counts = list_course_counts(block)
        given = [t for t, c in enumerate(course_counts) if c > 0]
        if len(given) < 2:
            return
        weights, total = [compute_block_weight(packet_counts[t]) for t in given], sum(course_counts)
        u, e = ([w * counts[t] for w, t in zip(weights, given)] for counts in (course_counts, block["responders"]))
        self.add_stratum(given, u, e)
        for t, weighted_courses, weighted_responders in zip(given, map(to_fixed, u), map(to_fixed, e)):
            cell, c = self.cells[t], float(course_counts[t])
            cell.UO += to_fixed(block["overlap"][t] / 16)
            cell.FO += to_fixed(c * (total - c) / total)
            cell.EP += to_fixed(c * c / total)
            cell.LR += to_fixed(compute_single_stratum_ratio(block, t, total))
            x, full = c / (total - c), c * (total - c) / total
            if x <= 4 and total >= 10:
                y, w = max(1 - block["overlap"][t] / 16 / full, -1), full / (1 + 0.08 * full)
                cell.LT = tuple(value + to_fixed(term) for value, term in zip(cell.LT, (1, w, w * x, w * y, w * x * x, w * x * y, w * y * y)))
            cell.AN += weighted_courses
            cell.AY += weighted_responders
            if block["overlap"][t] > 0:
                cell.CN += weighted_courses
                cell.CY += weighted_responders
        compared, virtual_counts = fit_virtual_stratum(block)
        if compared:
            self.add_strata_terms(block, compared, virtual_counts)

    def add_strata_terms(self, block: JsonObject, compared: list[int], x: Vector) -> None:
        """Add the terms of the virtual stratum, which has x[i] courses of the therapy compared[i]."""
        r, c = ([counts[t] for t in compared] for counts in (block["responders"], list_course_counts(block)))
        o, e = ([block[name][t] / 16 for t in compared] for name in ("overlap", "excess"))
        p = [responders / courses for responders, courses in zip(r, c)]
        levels = [(responders - excess) / courses for responders, excess, courses in zip(r, e, c)]
        total, total_overlap = sum_in_order(x), sum_in_order(o)
        w, mean = 1 / (1 + 0.08 * total_overlap / len(compared)), dot(x, p) / total
        self.OS += to_fixed(w * total_overlap)
        self.OQ += to_fixed(w * w * total_overlap)
        for i, a in enumerate(compared):
            cell, share = self.cells[a], w * x[i] / total
            cell.SC += to_fixed(w * c[i])
            cell.SO += to_fixed(w * o[i])
            cell.SP += clamp_to_fixed(share * x[i])
            cell.SR += clamp_to_fixed(w * (e[i] - x[i] * (p[i] - mean)))
            for j, b in enumerate(compared[:i]):
                y, d = share * x[j], levels[i] - levels[j]
                self.SW[a][b] += clamp_to_fixed(y)
                self.SD[a][b] += clamp_to_fixed(y * d * d)

    def add_noisy_packet(self, packet: JsonObject, used: list[int], is_single_stratum: bool) -> None:
        P, s, r, c = packet["patient_count"], packet["noise_variance"], packet["responders"], list_course_counts(packet)
        even, bound = P / max(len(used), 1), 4 * sqrt(2 * s)
        u, e, expected = [], [], 0.0
        for t in used:
            z = max(min(even, max(c[t], 0) + bound), c[t] - bound)
            self.cells[t].add_noisy_counts(r[t], c[t], s, compute_noisy_weight(s, z))
            w = compute_noisy_weight(s * (1 + 3 * s / (P * z)), z)
            u.append(w * c[t])
            e.append(w * r[t])
            expected += w * z
        total, total_responders = sum_in_order(u), sum_in_order(e)
        divisor = max(total, expected)
        for i, a in enumerate(used):
            self.cells[a].U += to_fixed((e[i] * total - u[i] * total_responders) / divisor)
            for j, b in enumerate(used[:i]):
                self.W[a][b] += to_fixed(u[i] / divisor * u[j])
