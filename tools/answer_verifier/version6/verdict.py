"""The section "The leading set and the options" of method-6-verdict.md."""

from .model import FitPair, Model
from .scores import FINDING_BONUS, USUAL_Z, Scorer
from .shifts import Shift


class Verdict:
    def __init__(self, model: Model) -> None:
        self.model = model
        self.rules = model.rules
        self.scorer = Scorer(model, Shift())
        self.scores = {t: self.scorer.compute_score(t) for t in self.scorer.candidates}
        self.top = self.find_best(self.scorer.candidates)
        self.unmet = self.scorer.find_unmet()
        self.rival: int | None = None
        self.leader: int | None = None
        if self.top is not None and self.unmet is None and not self.rules.mostly_altered:
            self.rival = self.scorer.find_better_rival(self.rules.rivals, self.top)
            if self.rival is None:
                self.leader = self.find_leader(self.top)
        self.is_by_findings = self.leader is not None and self.scores[self.leader] > FINDING_BONUS
        self.shown_companions: list[int] = []
        self.tied: list[int] = []
        self.members: list[int] = []
        if self.leader is not None:
            self.shown_companions = [
                t for t in self.rules.companions[self.leader]
                if t in self.rules.rankable and model.support_counts[t].has_figures
            ]
            self.tied = self.sort_therapies(self.list_tied(self.leader))
            self.members = [self.leader, *self.shown_companions, *self.tied]
        self.options = self.members + [t for tier in self.list_tiers() for t in self.sort_therapies(tier)]

    def find_best(self, therapies: list[int]) -> int | None:
        passing = [t for t in therapies if self.scores[t] > 0]
        return max(passing, key=lambda t: self.scores[t]) if passing else None

    def get_fit(self, leader: int) -> FitPair:
        return self.model.finding_fit if self.scores[leader] > FINDING_BONUS else self.model.pooled_fit

    def find_leader(self, top: int) -> int | None:
        if self.rules.find_blocked_part(top) is None:
            return top
        if not self.model.therapies[top].is_avoidable:
            return None
        leader = self.find_best([t for t in self.scorer.candidates if not self.rules.is_blocked(t)])
        if leader is None or self.rules.find_blocked_part(leader) is not None:
            return None
        return None if self.get_fit(leader).beats_therapy(top, leader, Shift()) else leader

    def compare_leader(self, leader: int) -> tuple[float, float]:
        """Return the difference and the deviation of the leader's terms in its fit."""
        weights = self.model.finding_weight if self.is_by_findings else self.model.usage
        return self.get_fit(leader).compare_terms(self.model.list_terms(leader, weights), Shift())

    def may_tie_as_uncommon(self, t: int, leader: int) -> bool:
        model = self.model
        if not model.support_counts[t].has_figures:
            return False
        if not (model.therapies[t].is_specific or model.support[t] >= 20 and not model.therapies[leader].is_specific):
            return False
        terms = model.list_terms(t, model.usage)
        return bool(terms) and model.pooled_fit.compare_terms(terms, Shift())[0] <= 0

    def list_tied(self, leader: int) -> list[int]:
        common = self.scorer.list_common(self.rules.rankable)
        return [
            t for t in self.rules.rankable
            if t != leader and t not in self.shown_companions and not self.rules.is_blocked(t)
            and (t in common or self.may_tie_as_uncommon(t, leader))
            and not self.get_fit(leader).beats_therapy(leader, t, Shift())
        ]

    def sort_therapies(self, therapies: list[int]) -> list[int]:
        if all(self.model.support[t] >= 100 for t in therapies):
            return sorted(therapies, key=lambda t: self.model.pooled_fit.observed.mean[t])
        return sorted(therapies, key=lambda t: -self.model.usage[t])

    def choose_tier(self, t: int, is_listed: bool) -> int | None:
        """Return the tier of the available therapy t, from 1 to 6, or None if it is no option."""
        model = self.model
        if model.therapies[t].is_targeted:
            return (1 if model.therapies[t].is_specific else 2) if is_listed else None
        if not is_listed:
            is_ample = model.support[t] >= 100 and model.support_counts[t].has_figures
            return 3 if is_ample and self.scorer.test_pooled(t, USUAL_Z, 0.6) > 0 else None
        terms = model.list_terms(t, model.finding_weight)
        if model.finding_courses[t] < 5 or not terms:
            return 5
        difference, deviation = model.finding_fit.compare_terms(terms, Shift())
        if -difference >= 1.96 * deviation or self.scorer.test_findings(t) > 0:
            return 4
        return 6 if difference >= 1.96 * deviation else 5

    def list_tiers(self) -> list[list[int]]:
        unobjected = [t for t in self.rules.rankable if t not in self.rules.objected]
        listed = {*self.scorer.candidates, *self.scorer.list_common(unobjected)}
        tiers = {
            t: self.choose_tier(t, t in listed) for t in unobjected
            if t not in self.members and (self.unmet is None or self.model.sums.finding[t].has_figures)
        }
        return [[t for t in tiers if tiers[t] == tier] for tier in range(1, 7)]
