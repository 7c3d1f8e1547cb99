"""The section Sums of method-6.md."""

from collections import Counter
from collections.abc import Iterable
from math import sqrt

from .coverage import Coverage
from .inputs import INTERVALS, Counts, Inputs, Packet

# A packet, with the therapies that it adds to a column.
Contribution = tuple[Packet, list[int]]


class TherapySums:
    """The sums of one therapy in one column."""

    def __init__(self) -> None:
        self.successes = 0
        self.courses = 0
        self.combined = 0
        self.exact = 0
        self.noise = 0
        self.partner: Counter[int] = Counter()
        self.at_risk = [0, 0, 0]
        self.events = [0, 0, 0]
        self.key = 0
        self.site_names: set[str] = set()
        self.objected = 0

    def add_counts(self, packet: Packet, counts: Counts) -> None:
        c = counts.courses
        self.successes += counts.responders
        self.courses += c
        self.combined += counts.combination_courses
        self.exact += 0 if packet.noise_variance else c
        self.noise += packet.noise_variance
        self.key += packet.key
        if packet.has_life_table:
            for j in INTERVALS:
                self.at_risk[j] += counts.at_risk[j]
                self.events[j] += counts.events[j]
        if c > 0 and c * c > 2 * packet.noise_variance:
            self.site_names.add(packet.site)

    @property
    def sites(self) -> int:
        return len(self.site_names)

    @property
    def sure(self) -> float:
        return float(max(self.courses - 2 * sqrt(2 * self.noise), self.exact) if self.noise else self.exact)

    @property
    def has_figures(self) -> bool:
        return self.sure >= 5 and self.sites >= 2


Column = list[TherapySums]


def count_objected_courses(packet: Packet, t: int, P: list[int]) -> int:
    given = packet.given
    if not any(counts.combination_courses for counts in given.values()):
        second_courses = sum(counts.courses for counts in given.values()) - packet.patient_count
        return min(given[t].courses, sum(given[b].courses for b in P if b in given), second_courses)
    if not packet.partners or t in P:
        return given[t].combination_courses
    return min(given[t].combination_courses, sum(courses for a, b, courses in packet.partners if a == t and b in P))


def sum_column(inputs: Inputs, contributions: Iterable[Contribution]) -> Column:
    column = [TherapySums() for _ in inputs.indexes]
    for packet, added in contributions:
        for t in added:
            column[t].add_counts(packet, packet.given[t])
            if inputs.therapies[t].has_objection_partners and not packet.noise_variance:
                column[t].objected += count_objected_courses(packet, t, inputs.therapies[t].objection_partners)
        for t, b, courses in packet.partners:
            if t in added and not inputs.is_regimen_level:
                column[t].partner[b] += courses
    return column


def sum_packets(inputs: Inputs, packets: Iterable[Packet]) -> Column:
    return sum_column(inputs, ((packet, list(packet.given)) for packet in packets))


class Sums:
    def __init__(self, inputs: Inputs, coverage: Coverage) -> None:
        self.inputs = inputs
        self.coverage = coverage
        self.borrowed_strata = coverage.borrowed.strata if coverage.borrowed.is_covered else []
        self.has_borrowed = bool(self.borrowed_strata)
        self.own_strata = inputs.list_strata("own")
        finding_packets = coverage.finding.packets
        line_contributions = self.list_line_contributions()
        self.finding = sum_packets(inputs, finding_packets)
        self.own = sum_packets(inputs, (packet for stratum in self.own_strata for packet in stratum.packets.values()))
        self.line = sum_column(inputs, line_contributions)

        pooled_packets = finding_packets + (coverage.borrowed.packets if self.has_borrowed else [])
        self.pool_sites = len({packet.site for packet in pooled_packets})
        self.binary_sites = len({packet.site for packet in pooled_packets if not packet.has_life_table})
        self.max_noise = max((packet.noise_variance for packet in pooled_packets), default=0)
        self.patients = coverage.finding.sent
        self.excluding: Counter[int] = Counter()
        self.altered: Counter[int] = Counter()
        for packet in finding_packets:
            self.excluding.update(dict.fromkeys(packet.members.get("excluded", []), packet.patient_count))
            self.altered.update(dict.fromkeys(packet.members.get("mostly_altered", []), packet.patient_count))
        self.line_courses = [[0] * len(inputs.indexes) for _ in self.own_strata]
        for courses, stratum in zip(self.line_courses, self.own_strata):
            for packet in stratum.packets.values():
                for t, counts in packet.given.items():
                    courses[t] += counts.courses
        self.even: Counter[int] = Counter()
        self.surplus: Counter[int] = Counter()
        for packet, added in line_contributions:
            if inputs.is_mixed and added and not packet.noise_variance:
                self.add_spreads(packet, added)

    def list_line_contributions(self) -> list[Contribution]:
        therapies = self.inputs.therapies
        contributions = [
            (packet, [t for t in packet.given if therapies[t].is_borrowable])
            for stratum in self.borrowed_strata
            for packet in stratum.packets.values()
        ]
        for stratum in self.own_strata:
            for site, packet in stratum.packets.items():
                is_repeated = self.has_borrowed and self.inputs.find_corresponding_packet("borrowed", stratum, site)
                added = [t for t in packet.given if not (is_repeated and therapies[t].is_borrowable)]
                contributions.append((packet, added))
        return contributions

    def add_spreads(self, packet: Packet, added: list[int]) -> None:
        c = {t: counts.courses for t, counts in packet.given.items()}
        N = sum(c.values())
        limit = max(min(c.values()), N // 32)
        R = [t for t in c if c[t] <= limit]
        f = float(64 * sum(packet.given[t].overlap for t in R)) / max(sum(c[t] * (N - c[t]) for t in R), 1)
        for t in added:
            self.even[t] += int(f * (c[t] * c[t]))
            self.surplus[t] += int(f * (c[t] * (N - c[t]))) - 64 * packet.given[t].overlap

    def has_finding_figures(self, t: int) -> bool:
        """Return whether therapy t shows findings and has figures in the column finding."""
        return (self.inputs.has_findings or self.inputs.therapies[t].is_targeted) and self.finding[t].has_figures

    def is_shown(self, t: int) -> bool:
        return self.line[t].has_figures or self.has_finding_figures(t)
