"""The section "Stratum-bound therapies" of method-5-posterior.md."""

from dataclasses import dataclass, field
from math import sqrt

from .model import Cells, StrataLayout
from .numerics import Vector, to_real
from .sums import Cell


@dataclass(frozen=True)
class BoundTherapies:
    """reach, single_reach and peers have an item for each therapy of the model, and isolated for each isolated one."""

    reach: dict[int, float] = field(default_factory=dict)
    single_reach: dict[int, float] = field(default_factory=dict)
    peers: dict[int, set[int]] = field(default_factory=dict)
    isolated: dict[int, float] = field(default_factory=dict)


class OverlapLoss:
    """The sums of one therapy over the model's groups."""

    def __init__(self, column: tuple[Cell, ...]) -> None:
        self.UO, self.FO, self.EP, self.LR = (sum(getattr(cell, name) for cell in column) for name in ("UO", "FO", "EP", "LR"))
        self.trend = [to_real(sum(terms)) for terms in zip(*(cell.LT for cell in column))]
        self.loss = to_real(max(self.FO - self.UO, 0))
        self.deviation = sqrt(self.loss + 1)

    def compute_intercept_limits(self) -> tuple[float, float]:
        n, w, *sums = self.trend
        if n < 6:
            return 0, 1
        x, y, xx, xy, yy = (value / w for value in sums)
        xx, xy, yy = xx - x * x, xy - x * y, yy - y * y
        if xx <= 0.04 * x * x:
            return 0, 1
        slope = xy / xx
        v = max(yy - slope * xy, 0) / (n - 2)
        d, intercept = sqrt(v * (1 + x * x / xx)), y - slope * x
        return intercept - d if slope <= sqrt(v / xx) else 0, max(intercept, 0) + d / 2

    def compute_reach(self, common: float, deviation: float) -> float:
        even = to_real(self.EP) + 1
        return even / (even + max((self.loss - deviation - common * to_real(self.FO)) / (1 - common), 0))

    def compute_single_reach(self, unknown: float) -> float:
        if to_real(self.LR) <= -1.5 or to_real(self.FO + self.EP) < 20:
            return 1
        u = 0 if to_real(self.LR) > 4.6 else unknown
        return self.compute_reach(u, sqrt(u * to_real(self.FO) + 0.25))


def find_bound_therapies(cells: Cells, block_reaches: Vector, layout: StrataLayout) -> BoundTherapies:
    losses, bound = [OverlapLoss(column) for column in zip(*cells.sums)], BoundTherapies()
    if float(sum(loss.UO for loss in losses)) <= 0.15 * float(sum(loss.FO for loss in losses)):
        return bound
    common = min(0.85, *((loss.loss + loss.deviation) / (to_real(loss.FO) + 1e-9) for loss in losses))
    least = min(0.85, *(loss.loss / (to_real(loss.FO) + 1e-9) for loss in losses))
    for i, (t, loss) in enumerate(zip(cells.therapies, losses)):
        lower, upper = loss.compute_intercept_limits()
        reach = min(loss.compute_reach(min(common, upper), loss.deviation), layout.pattern_reaches[i])
        if lower <= 0.1 or block_reaches[i] < 0.33:
            reach = min(reach, block_reaches[i])
        bound.reach[t], bound.single_reach[t] = reach, loss.compute_single_reach(min(least, upper))
        bound.peers[t] = {other for other, affinity in zip(cells.therapies, layout.affinity[i]) if affinity > 0.8}
        if to_real(loss.UO) + sqrt(to_real(loss.UO) + 1) < 0.15 * (1 - common) * to_real(loss.FO):
            bound.isolated[t] = float(loss.FO + loss.EP) / float(sum(other.FO + other.EP for other in losses))
    return bound
