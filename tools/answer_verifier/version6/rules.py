"""The section "Clinical rules" of method-6.md."""

from .shifts import Shift
from .sums import Sums


class Rules:
    def __init__(self, sums: Sums, shift: Shift) -> None:
        self.therapies = sums.inputs.therapies
        self.exceeds_share = shift.exceeds_share
        self.practice = [
            line if finding.courses < 20 and line.courses > finding.courses else finding
            for finding, line in zip(sums.finding, sums.line)
        ]
        self.eligible: list[int] = []
        self.mostly_altered: list[int] = []
        self.rivals: list[int] = []
        for t, therapy in enumerate(self.therapies):
            courses = sums.finding[t].courses
            is_off_target = therapy.standing == "off_target"
            may_be_majority = is_off_target and therapy.is_majority_sufficient
            is_majority = may_be_majority and self.exceeds_share(courses, sums.patients, 0.5)
            if therapy.standing == "eligible" or therapy.is_targeted or is_majority:
                self.eligible.append(t)
            if not therapy.unstated_finding:
                continue
            altered = sums.altered[t]
            is_agreed = self.exceeds_share(altered, sums.excluding[t], 0.75)
            if is_agreed and self.exceeds_share(altered, sums.patients, 0.25):
                self.mostly_altered.append(t)
            if is_off_target and not is_majority and self.exceeds_share(courses, sums.patients, 0.2):
                self.rivals.append(t)
        self.companions = [self.list_companions(t) for t in sums.inputs.indexes]
        self.rankable = self.eligible
        while (remaining := [t for t in self.rankable if self.has_usable_partners(t)]) != self.rankable:
            self.rankable = remaining
        self.objected = [t for t in self.rankable if self.has_applicable_objection(t)]

    def list_companions(self, t: int) -> list[int]:
        practice = self.practice[t]
        partners = sorted(b for b, courses in practice.partner.items() if courses > 0) if practice.combined else []
        companions = [b for b in partners if self.exceeds_share(practice.partner[b], practice.exact, 0.5)]
        if partners and not companions and self.therapies[t].is_add_on:
            return [max(partners, key=lambda b: practice.partner[b])]
        return companions

    def has_usable_partners(self, t: int) -> bool:
        """Apply the three tests of a round to therapy t."""
        def is_usable(b: int) -> bool:
            return b in self.rankable or self.therapies[b].is_backbone or b in self.therapies[t].continued_partners

        practice = self.practice[t]
        if self.therapies[t].is_add_on and not self.companions[t] or not all(map(is_usable, self.companions[t])):
            return False
        X = sum(courses for b, courses in practice.partner.items() if not is_usable(b))
        return X == 0 or not self.exceeds_share(min(X, practice.combined), practice.exact, 0.5)

    def has_applicable_objection(self, t: int) -> bool:
        therapy = self.therapies[t]
        if not (therapy.objection and therapy.has_objection_partners):
            return bool(therapy.objection)
        practice = self.practice[t]
        v = max(practice.courses - practice.exact, 0)
        return self.exceeds_share(practice.objected + v, practice.exact + v, 0.1)

    def is_blocked(self, t: int) -> bool:
        return t in self.objected or bool(self.therapies[t].unconfirmed_finding)

    def find_blocked_part(self, t: int) -> int | None:
        """Return t if it is blocked, or else its first blocked companion, or else None."""
        return next((b for b in [t, *self.companions[t]] if self.is_blocked(b)), None)
