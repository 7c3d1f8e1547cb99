"""The sections Weights and Fits of method-6-verdict.md, and the comparisons under a shift."""

from dataclasses import dataclass, replace
from math import sqrt

from ..pooling import sum_in_order
from ..version4.numerics import Vector
from .cells import Cell, compute_cells
from .fit import Fit, ModelStratum, Terms
from .rules import Rules
from .shifts import Shift, build_flag_shift
from .sums import Sums


@dataclass(frozen=True)
class FitPair:
    """A fit, and the same fit after its completion with the lacks of the flag's shift."""

    observed: Fit
    completed: Fit

    def compare_terms(self, terms: Terms, shift: Shift) -> tuple[float, float]:
        """Return the difference and the deviation."""
        m = self.observed.compute_contrast_mean(terms)
        v = self.observed.compute_contrast_variance(terms)
        if shift.z == 0:
            return m, sqrt(v)
        completed_v = self.completed.compute_contrast_variance(terms)
        return m - shift.z * sqrt(max(v - completed_v, 0)), sqrt(completed_v if shift.z > 0 else v)

    def beats_therapy(self, t: int, b: int, shift: Shift) -> bool:
        difference, deviation = self.compare_terms([(t, 1), (b, -1)], shift)
        return -difference >= 1.28 * deviation


class Model:
    def __init__(self, sums: Sums) -> None:
        self.sums = sums
        self.therapies = sums.inputs.therapies
        self.rules = Rules(sums, Shift())
        self.flag_shift = build_flag_shift(sums)
        self.finding_courses = [counts.sure for counts in sums.finding]
        self.finding_total = sum_in_order(self.finding_courses)
        self.is_sparse = self.finding_total < 15
        self.support_counts = [
            sums.finding[t] if therapy.is_specific else sums.line[t] for t, therapy in enumerate(self.therapies)
        ]
        self.finding_weight = self.mask_unrankable(self.finding_courses)
        self.support = self.mask_unrankable([counts.sure for counts in self.support_counts])
        support_total = max(sum_in_order(self.support), 1)
        self.usage = self.mask_unrankable([own.sure + 20 * s / support_total for own, s in zip(sums.own, self.support)])
        self.line_totals = [max(sum(courses), 0) for courses in sums.line_courses]

        finding_strata = self.list_finding_strata()
        borrowed_strata = [ModelStratum(compute_cells(sums.inputs, [s]), True, 0.01, 0) for s in sums.borrowed_strata]
        prior_variances = [4 if therapy.is_specific else 0.16 for therapy in self.therapies]
        self.pooled_fit = self.build_fits(finding_strata + borrowed_strata, prior_variances)
        self.finding_fit = self.build_fits(finding_strata, [4.0] * len(self.therapies))

    def mask_unrankable(self, values: Vector) -> Vector:
        return [value if t in self.rules.rankable else 0 for t, value in enumerate(values)]

    def list_finding_strata(self) -> list[ModelStratum]:
        inputs = self.sums.inputs
        strata = self.sums.coverage.finding.strata
        if self.is_sparse:
            return [ModelStratum(compute_cells(inputs, strata), False, 0.01, 1)]
        k = {stratum: total + 1 for stratum, total in zip(self.sums.own_strata, self.line_totals)}
        return [
            ModelStratum(
                compute_cells(inputs, [stratum]),
                is_borrowed=False,
                interaction_variance=0.1225 if stratum.role == "any_line" else 0.01,
                target_weight=k.get(stratum, 0) / sum(k.values()),
            )
            for stratum in strata
        ]

    def build_fits(self, strata: list[ModelStratum], prior_variances: Vector) -> FitPair:
        completed = []
        for stratum in strata:
            lack = self.flag_shift.borrowed if stratum.is_borrowed else self.flag_shift.finding
            cells = [Cell(cell.estimate, lack.complete_precision(cell.precision)) for cell in stratum.cells]
            completed.append(replace(stratum, cells=cells))
        return FitPair(Fit(strata, prior_variances), Fit(completed, prior_variances))

    def list_alternatives(self, t: int) -> list[int]:
        companions = self.rules.companions
        return [b for b in self.rules.rankable if b != t and b not in companions[t] and t not in companions[b]]

    def sum_alternatives(self, t: int, weights: Vector) -> float:
        return sum_in_order(weights[b] for b in self.list_alternatives(t))

    def list_terms(self, t: int, weights: Vector) -> Terms:
        others = self.sum_alternatives(t, weights)
        if others == 0:
            return []
        return [(t, 1), *((b, -weights[b] / others) for b in self.list_alternatives(t) if weights[b] > 0)]
