"""The section Selection of method-5-posterior.md."""

from collections.abc import Collection, Iterable

from .fit import Fit
from .numerics import cdf
from .selection import Selection, Selector


class SelectorVersion5(Selector):
    """select_leading_set changes the therapies of the selector, so it can be called only once."""

    def __init__(self, fit: Fit, allowed: set[int], rivals: set[int], partners: list[set[int]], exempt: set[int], vetoing: set[int]) -> None:
        super().__init__(fit, allowed, rivals, partners)
        self.exempt, self.vetoing = exempt, vetoing

    def compute_lead_probability(self, a: int, b: int, margin: float) -> float:
        contrast = self.fit.compute_contrast(a, b)
        return cdf((contrast.mean - margin) / contrast.deviation)

    def is_small_beside(self, a: int, b: int) -> bool:
        courses = self.fit.courses
        return courses[b] >= 20 and (courses[a] < 20 or courses[a] < 100 and 10 * courses[a] < courses[b])

    def find_larger(self, members: Collection[int], others: Iterable[int]) -> int | None:
        larger = [b for b in sorted(others) if all(self.is_small_beside(a, b) for a in members)]
        return max(larger, key=self.fit.rate.__getitem__) if larger else None

    def find_excluded_rows(self, followers: set[int]) -> tuple[set[int], set[int]]:
        """Return the dropped and the lagging therapies."""
        courses, dropped, lagging = self.fit.courses, set(), set()
        usable = {t for t in self.candidates if self.vetoing.isdisjoint(self.regimens[t])}
        for t in self.field:
            b = self.find_larger([t], usable - followers)
            if t in self.exempt or courses[t] < 5 or b is None:
                continue
            x, is_candidate = self.compute_lead_probability(t, b, 0.02), t in self.candidates
            if is_candidate and t not in usable and x < 0.8:
                dropped.add(t)
            if 10 * courses[t] < courses[b] and x < (0.2 if is_candidate else 0.5):
                lagging.add(t)
        return dropped, lagging

    def exclude_therapies(self, excluded: set[int]) -> None:
        self.order = [t for t in self.order if t not in excluded]
        self.candidates = [t for t in self.candidates if excluded.isdisjoint(self.regimens[t])]

    def find_displaced(self, members: list[int], followers: set[int]) -> int | None:
        if not members or not self.exempt.isdisjoint(members):
            return None
        b = self.find_larger(members, set(self.candidates) - followers)
        if b is None:
            return None
        k = sum(self.is_small_beside(t, b) for t in self.candidates)
        return None if any(self.compute_lead_probability(b, a, 0) * k <= 0.025 for a in members) else b

    def list_choices(self, members: list[int], followers: set[int]) -> list[int]:
        if (displaced := self.find_displaced(members, followers)) is not None:
            return [displaced]
        choices, courses, rate = super().list_choices(members, followers), self.fit.courses, self.fit.rate
        return [t for t in choices if courses[t] >= 20 or not any(courses[other] > courses[t] and rate[other] >= rate[t] for other in choices)]

    def can_be_result(self, members: list[int], followers: set[int]) -> bool:
        return self.find_displaced(members, followers) is None

    def select_leading_set(self, followers: set[int]) -> Selection:
        if not self.is_significant():
            return Selection()
        dropped, lagging = self.find_excluded_rows(followers)
        self.exclude_therapies(dropped)
        selection = self.grow_leading_set(followers)
        if selection.members or lagging <= dropped:
            return selection
        self.exclude_therapies(lagging)
        selection = self.grow_leading_set(followers)
        return Selection(selection.members, min(selection.probability, 0.8), is_tentative=len(selection.members) == 1)
