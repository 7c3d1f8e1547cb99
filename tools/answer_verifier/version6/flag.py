"""The section "The flag" of method-6-verdict.md."""

from ..pooling import sum_in_order
from .rules import Rules
from .scores import Scorer
from .verdict import Verdict


def list_relevant(verdict: Verdict) -> list[int]:
    courses = {t: verdict.model.support_counts[t].sure for t in verdict.rules.eligible}
    limit = 0.1 * sum_in_order(courses.values())
    return verdict.members + [t for t, sure in courses.items() if sure > 0 and sure >= limit]


def could_rules_change(verdict: Verdict, scorer: Scorer) -> bool:
    rules = verdict.rules
    shifted = Rules(verdict.model.sums, scorer.shift)
    for t in list_relevant(verdict):
        if (t in rules.rankable, t in rules.objected) != (t in shifted.rankable, t in shifted.objected):
            return True
        if t in rules.rankable and rules.companions[t] != shifted.companions[t]:
            return True
    if rules.eligible != shifted.eligible or bool(rules.mostly_altered) != bool(shifted.mostly_altered):
        return True
    if verdict.top is None:
        return False
    rival = verdict.scorer.find_better_rival(rules.rivals, verdict.top)
    return (rival is None) != (scorer.find_better_rival(shifted.rivals, verdict.top) is None)


def could_leader_change(verdict: Verdict, scorer: Scorer) -> bool:
    if verdict.rules.mostly_altered or scorer.find_unmet() is not None:
        return False
    bar = 0.0
    challengers = {t for t in scorer.candidates if not verdict.rules.is_blocked(t)}
    if verdict.top is not None and verdict.unmet is None:
        bar = max(scorer.opposite.compute_score(verdict.top), 0)
        challengers.discard(verdict.top)
    if verdict.leader is not None:
        if bar == 0 or verdict.leader != verdict.top and scorer.opposite.compute_score(verdict.leader) <= 0:
            return True
        challengers = {t for t in scorer.candidates if t not in verdict.members and t != verdict.top}
    return any(scorer.compute_score(t) > bar for t in challengers)


def could_verdict_change(verdict: Verdict) -> bool:
    shift = verdict.model.flag_shift
    if shift.finding.bound == 0 and shift.borrowed.bound == 0:
        return False
    scorer = Scorer(verdict.model, shift)
    if could_rules_change(verdict, scorer) or could_rules_change(verdict, scorer.opposite):
        return True
    return could_leader_change(verdict, scorer)
