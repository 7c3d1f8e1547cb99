"""The sections Counts and "Groups and their sums" of method-4-posterior.md."""

from collections import Counter
from copy import copy, deepcopy
from dataclasses import dataclass
from math import sqrt
from operator import add

from ..document import JsonObject
from ..pooling import sum_in_order
from .numerics import Vector, dot, to_fixed, to_real

REMAINDER = ""


def list_course_counts(block: JsonObject) -> list[int]:
    return list(map(add, block["responders"], block["non_responders"]))


class Counts:
    """The integer sums of the section Counts."""

    def __init__(self, packets: list[JsonObject], therapy_count: int, is_single_stratum: bool) -> None:
        self.therapies = range(therapy_count)
        self.is_single_stratum = is_single_stratum
        self.packet_count = self.patients = self.uncompared = 0
        self.exact, self.exact_sites, self.noisy, self.noisy_sites, self.largest = ([0] * therapy_count for _ in range(5))
        self.together = [[0] * therapy_count for _ in self.therapies]
        self.noise_deviation = sqrt(sum(2 * packet["noise_variance"] for packet in packets))
        for packet in packets:
            self.add_packet(packet)

    def add_packet(self, packet: JsonObject) -> None:
        is_noisy = packet["noise_variance"] > 0
        self.packet_count += 1
        self.patients += packet["patient_count"]
        if is_noisy and not self.is_single_stratum:
            self.uncompared += packet["patient_count"]
        for t, c in enumerate(list_course_counts(packet)):
            if is_noisy:
                self.noisy[t] += c
                self.noisy_sites[t] += c > 0
                self.largest[t] = max(self.largest[t], c)
            else:
                self.exact[t] += c
                self.exact_sites[t] += c > 0
        for a, b, count in packet.get("partners", []):
            self.together[a][b] += count

    def get_partner_share(self, a: int, b: int) -> float:
        return self.together[a][b] / max(self.exact[a], 1)


class Classification:
    """The result of classify(offset)."""

    def __init__(self, counts: Counts, offset: int) -> None:
        threshold = 4 * counts.noise_deviation
        self.courses, self.sites = counts.exact.copy(), counts.exact_sites.copy()
        for t in counts.therapies:
            x = counts.noisy[t] + offset
            if x <= threshold:
                continue
            self.courses[t] += x
            if x - counts.largest[t] <= threshold:
                self.sites[t] += 1
            else:
                self.sites[t] += counts.noisy_sites[t]
        hidden: set[int] = set()
        if sum(self.courses) < 0.7 * counts.patients:
            hidden = {t for t in counts.therapies if counts.exact[t] + counts.noisy[t] + offset >= 5}
        self.used = sorted(hidden | {t for t in counts.therapies if self.courses[t] > 0})
        self.observed = hidden | {t for t in counts.therapies if self.courses[t] >= 5}


@dataclass
class Cell:
    """The fixed-point sums of one therapy in one group. Only method 5 has those from SC on."""

    N: int = 0
    Y: int = 0
    B: int = 0
    X: int = 0
    S: int = 0
    SS: int = 0
    SF: int = 0
    FF: int = 0
    PP: int = 0
    U: int = 0
    E: int = 0
    D: int = 0
    DV: int = 0
    SC: int = 0
    SO: int = 0
    SP: int = 0
    SR: int = 0
    UO: int = 0
    FO: int = 0
    AN: int = 0
    AY: int = 0
    CN: int = 0
    CY: int = 0
    EP: int = 0
    LR: int = 0
    LT: tuple[int, ...] = (0,) * 7

    @property
    def n(self) -> float:
        return to_real(max(self.N, 0))

    def compute_reach(self) -> float:
        even = to_real(self.E) + 1
        return even / (even + max(to_real(self.D) - 2 * sqrt(to_real(self.DV)), 0))

    def compute_size(self, a: float, b: float) -> float:
        return self.n * self.n / (to_real(max(self.B, 1)) + a * to_real(max(self.X, 0)) + b * to_real(self.S))

    def add_noisy_counts(self, r: int, c: int, s: int, w: float) -> None:
        q = w * w
        self.N += to_fixed(w * c)
        self.Y += to_fixed(w * r)
        self.B += to_fixed(q * c)
        self.X += to_fixed(q * (c * (c - 1) - 2 * s))
        self.S += to_fixed(q * s)


def compute_block_weight(C: int) -> float:
    return 1 / (1 + 0.08 * (C - 1))


def compute_noisy_weight(x: float, z: float) -> float:
    return 1 / (1 + 0.08 * z + 3 * x / z)


def fit_virtual_stratum(block: JsonObject) -> tuple[list[int], Vector]:
    """Return the therapies of the virtual stratum, and scale*u for each. Both lists are empty if block has no such stratum."""
    course_counts = list_course_counts(block)
    compared = [t for t, c in enumerate(course_counts) if c > 0 and block["overlap"][t] > 0]
    if len(compared) < 2:
        return [], []
    u, o = [float(course_counts[t]) for t in compared], [block["overlap"][t] / 16 for t in compared]
    for _ in range(3):
        total = sum_in_order(u)
        u = [sqrt(x * overlap * total / max(total - x, 1e-9)) for x, overlap in zip(u, o)]
    total = sum_in_order(u)
    scale = sum_in_order(o) / max(total - dot(u, u) / total, 1e-9)
    return compared, [scale * x for x in u]


class Group:
    """The sums of one group. Only method 5 has OS, OQ, SW and SD."""

    def __init__(self, code: str, therapy_count: int) -> None:
        self.code = code
        self.patients = self.block_count = self.OS = self.OQ = 0
        self.cells = [Cell() for _ in range(therapy_count)]
        self.W, self.SW, self.SD = ([[0] * a for a in range(therapy_count)] for _ in range(3))

    def add_block(self, block: JsonObject, packet_counts: list[int]) -> None:
        """Add a block without noise. packet_counts are the course counts of its whole packet."""
        self.patients += block["patient_count"]
        self.block_count += 1
        for cell, r, f, C in zip(self.cells, block["responders"], block["non_responders"], packet_counts, strict=True):
            c = r + f
            if c <= 0:
                continue
            w = compute_block_weight(C)
            q = w * w
            p = q * c * (c - 1)
            cell.N += to_fixed(w * c)
            cell.Y += to_fixed(w * r)
            cell.B += to_fixed(q * c)
            cell.X += to_fixed(q * c * (C - 1))
            cell.SS += to_fixed(q * r * (r - 1))
            cell.SF += to_fixed(q * r * f)
            cell.FF += to_fixed(q * f * (f - 1))
            cell.PP += to_fixed(p * p)
        self.add_comparisons(block, packet_counts)
        self.add_concentrations(block)

    def add_concentrations(self, block: JsonObject) -> None:
        counts = {t: float(c) for t, c in enumerate(list_course_counts(block)) if c > 0}
        total, squares = sum_in_order(counts.values()), sum_in_order(c * c for c in counts.values())
        if total < 10 or len(counts) < 2:
            return
        between = {t: c * (total - c) / total - block["overlap"][t] / 16 for t, c in counts.items()}
        between_total = sum_in_order(between.values())
        for t, c in counts.items():
            others = total - c
            share, purity = others / total, (squares - c * c) / (others * others)
            strata = (between_total - between[t] * (1 + purity) + 4 / 128) / (share * (1 - purity) + 1 / 128)
            unit = c * share / total
            chance = unit * min(max(strata, 1), total)
            self.cells[t].E += to_fixed(c * c / total)
            self.cells[t].D += to_fixed(between[t] - chance)
            self.cells[t].DV += to_fixed(4 * unit * chance)

    def add_comparisons(self, block: JsonObject, packet_counts: list[int]) -> None:
        compared, counts = fit_virtual_stratum(block)
        weights = [1 / (1 + 0.08 * x) for x in counts]
        self.add_stratum(compared, [w * x for w, x in zip(weights, counts)], [w * block["excess"][t] / 16 for w, t in zip(weights, compared)])

    def add_stratum(self, compared: list[int], u: Vector, e: Vector) -> None:
        """Add the terms of U and W for the therapies compared."""
        total, total_excess = sum_in_order(u), sum_in_order(e)
        for i, a in enumerate(compared):
            share = u[i] / total
            self.cells[a].U += to_fixed(e[i] - share * total_excess)
            for j in range(i):
                self.W[a][compared[j]] += to_fixed(share * u[j])

    def add_noisy_packet(self, packet: JsonObject, used: list[int], is_single_stratum: bool) -> None:
        P, s, r, c = packet["patient_count"], packet["noise_variance"], packet["responders"], list_course_counts(packet)
        z: float = P / max(len(used), 1)
        for t in used:
            self.cells[t].add_noisy_counts(r[t], c[t], s, compute_noisy_weight(s, z))
        if is_single_stratum:
            cs, rs = sum(c[t] for t in used), sum(r[t] for t in used)
            w = compute_noisy_weight(s * (1 + 3 * s / (P * z)), z) / max(P, cs)
            for i, a in enumerate(used):
                self.cells[a].U += to_fixed(w * (r[a] * cs - c[a] * rs))
                for b in used[:i]:
                    self.W[a][b] += to_fixed(w * (c[a] * c[b]))


def subtract_blocks(packet: JsonObject, blocks: list[JsonObject]) -> JsonObject:
    difference = packet.copy()
    for block in blocks:
        difference["patient_count"] -= block["patient_count"]
        for name in ("responders", "non_responders", "excess", "overlap"):
            difference[name] = [x - y for x, y in zip(difference[name], block[name], strict=True)]
    return difference


class Sums:
    """The counts and the groups of packets."""

    def __init__(self, document: JsonObject, packets: list[JsonObject], group_type: type[Group]) -> None:
        therapy_count = len(document["therapies"])
        self.method_version: int = document["method_version"]
        self.own: str | None = document.get("patient_block")
        self.counts = Counts(packets, therapy_count, document["single_stratum"])
        self.noisy_packets = [packet for packet in packets if packet["noise_variance"] > 0]
        type_patients: Counter[str] = Counter()
        for packet in packets:
            for block in packet.get("blocks", []):
                type_patients[block["cancer_type"]] += block["patient_count"]
        codes = sorted(type_patients, key=lambda code: (code != self.own, -type_patients[code], code))[:7]
        self.groups = {code: group_type(code, therapy_count) for code in [REMAINDER, *sorted(codes)]}
        used = Classification(self.counts, 0).used
        for packet in packets:
            if packet["noise_variance"] == 0:
                self.add_to_groups(packet)
            else:
                self.groups[REMAINDER].patients += packet["patient_count"]
                self.groups[REMAINDER].add_noisy_packet(packet, used, self.counts.is_single_stratum)

    def add_to_groups(self, packet: JsonObject) -> None:
        packet_counts = list_course_counts(packet)
        blocks = [block for block in packet.get("blocks", []) if block["cancer_type"] in self.groups]
        for block in blocks:
            self.groups[block["cancer_type"]].add_block(block, packet_counts)
        difference = subtract_blocks(packet, blocks)
        if difference["patient_count"] > 0:
            self.groups[REMAINDER].add_block(difference, packet_counts)

    def copy_with_packets(self, packets: list[JsonObject], block_count: int) -> "Sums":
        """Return the sums of refit in method-4-missing-sites.md."""
        code = self.own if self.own in self.groups else max(self.groups.values(), key=lambda group: group.patients).code
        sums, target = copy(self), deepcopy(self.groups[code])
        sums.counts, sums.groups = deepcopy(self.counts), self.groups | {code: target}
        target.block_count += block_count  # Only that of the own group is read.
        for packet in packets:
            sums.counts.add_packet(packet)
            target.add_block(packet, list_course_counts(packet))
        return sums
