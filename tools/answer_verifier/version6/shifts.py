"""The section Shifts of method-6-verdict.md, apart from the completed fits."""

from dataclasses import dataclass, replace
from math import sqrt

from .coverage import Group
from .sums import Sums


@dataclass(frozen=True)
class Lack:
    holders: int = 0
    bound: float = 0
    ratio: float = 0
    concentration: float = 0
    noise: float = 0

    def compute_deviation(self, count: float) -> float:
        if self.bound == 0:
            return 0
        e = count * self.ratio
        return sqrt(e * (1 + 0.25 * e * self.concentration) + self.noise + 0.0625)

    def complete_precision(self, p: float) -> float:
        return p if p == 0 or self.bound == 0 else p + p * self.ratio + self.noise / 4 + 0.0625


@dataclass(frozen=True)
class Shift:
    """The default values are those of the answer itself, which has no shift."""

    z: float = 0
    finding: Lack = Lack()
    borrowed: Lack = Lack()

    def __neg__(self) -> "Shift":
        return replace(self, z=-self.z)

    @property
    def wider(self) -> Lack:
        return self.borrowed if self.borrowed.ratio > self.finding.ratio else self.finding

    def raise_count(self, count: float, lack: Lack) -> float:
        s = self.z * sqrt(lack.noise)
        if self.z <= 0:
            return count + s
        return count + min(count * lack.ratio + self.z * lack.compute_deviation(count), lack.bound + s)

    def raise_sites(self, count: int, lack: Lack) -> int:
        return count if self.z <= 0 else count + lack.holders

    def exceeds_share(self, count: int, total: int, limit: float) -> bool:
        if self.z == 0 or total <= 0:
            return count > limit * total
        return count + self.z * self.wider.compute_deviation(max(min(count, total - count), 0)) > limit * total


def build_lack(group: Group, max_noise: int) -> Lack:
    if group.bound == 0:
        return Lack()
    bound = float(group.bound)
    concentration = group.squares / (bound * bound)
    return Lack(group.holders, bound, bound / max(group.sent, 1), concentration, 2 * group.holders * max_noise)


def build_flag_shift(sums: Sums) -> Shift:
    borrowed = build_lack(sums.coverage.borrowed, sums.max_noise) if sums.has_borrowed else Lack()
    return Shift(4, build_lack(sums.coverage.finding, sums.max_noise), borrowed)
