"""The sections Totals and Cells of method-6-verdict.md."""

from dataclasses import dataclass
from math import sqrt

from ..pooling import sum_in_order
from ..version4.numerics import dot, log
from .inputs import INTERVALS, Inputs, Stratum
from .tables import Table, build_table

W = 2**20
SLOTS = range(5)


@dataclass(frozen=True)
class Cell:
    estimate: float = 0
    precision: float = 0


class Totals:
    """The totals of a list of strata, by therapy and then by slot."""

    def __init__(self, inputs: Inputs, strata: list[Stratum]) -> None:
        self.D = [[0] * len(SLOTS) for _ in inputs.indexes]
        self.X = [[0] * len(SLOTS) for _ in inputs.indexes]
        self.noise = [0] * len(inputs.indexes)
        add_table = self.add_mixed_table if inputs.is_mixed else self.add_uniform_table
        for stratum in strata:
            for packet in stratum.packets.values():
                if table := build_table(inputs, stratum, packet):
                    N = [sum(entry.n[j] for entry in table.entries.values()) for j in INTERVALS]
                    S = [sum(entry.d[j] for entry in table.entries.values()) for j in INTERVALS]
                    add_table(table, N, S)

    def add_mixed_table(self, table: Table, N: list[int], S: list[int]) -> None:
        for t, entry in table.entries.items():
            m = min(entry.overlap / 16 * N[0] / max(N[0] - entry.n[0], 1), float(entry.n[0]))
            E = m * S[0] / N[0]
            w = W / (1 + 0.04 * E)
            self.D[t][0] += int(w * (E + entry.excess / 16))
            self.X[t][0] += int(2 * w * E)

    def add_uniform_table(self, table: Table, N: list[int], S: list[int]) -> None:
        h = [max(S[j], 0) / max(2 * N[j] - S[j], S[j], 1) for j in INTERVALS]
        size = table.P if table.V else N[0]
        k = 1 + 0.04 * (table.P / 8) + table.V / (table.P / 8) if table.V else 1
        v = 0 if table.V else 0.04
        share = 225 / (225 + float(size) * size)
        slots = (2, 3, 4) if table.is_life_table else (1,)
        for t, entry in table.entries.items():
            x = [2 * n - d for n, d in zip(entry.n, entry.d)]
            E = x[0] * h[0] + x[1] * h[1] + x[2] * h[2]
            w = W / (k + v * E)
            shared = int(w * share)
            own = int(w) - shared
            self.noise[t] += int(W * table.V / (k * k))
            self.D[t][0] += own * sum(entry.d)
            self.X[t][0] += int((2 * own) * E)
            for j, slot in enumerate(slots):
                self.D[t][slot] += shared * entry.d[j]
                self.X[t][slot] += shared * x[j]


def compute_cells(inputs: Inputs, strata: list[Stratum]) -> list[Cell]:
    """Return the cell of each therapy in the sums of the totals of strata."""
    totals = Totals(inputs, strata)
    counted = [t for t in inputs.indexes if max(totals.X[t]) > 0]
    o = {t: [float(max(D, 0)) / W if X > 0 else 0 for D, X in zip(totals.D[t], totals.X[t])] for t in counted}
    y = {t: [float(max(X, 0)) / (2 * W) for X in totals.X[t]] for t in counted}
    observed = {t: sum_in_order(o[t]) for t in counted}
    r = dict.fromkeys(counted, 1.0)
    for _ in range(4):
        b = [
            (sum_in_order(o[t][slot] for t in counted) + 0.125)
            / (sum_in_order(y[t][slot] * r[t] for t in counted) + 0.5)
            for slot in SLOTS
        ]
        r = {t: (observed[t] + 0.5) / (dot(y[t], b) + 0.5) for t in counted}
    cells = [Cell()] * len(inputs.indexes)
    for t in counted:
        p = (observed[t] + 0.5) / sqrt(sqrt(r[t]))
        estimate = -log(r[t]) if inputs.endpoint == "response" else log(r[t])
        cells[t] = Cell(estimate, p / (1 + float(totals.noise[t]) / W / p))
    return cells
