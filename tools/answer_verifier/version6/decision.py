"""The section Steps of method-6.md."""

from .coverage import Coverage
from .flag import could_verdict_change
from .inputs import Inputs
from .model import Model
from .sums import Sums
from .verdict import Verdict


class Decision:
    """verdict is None in an answer without figures."""

    def __init__(self, inputs: Inputs) -> None:
        self.inputs = inputs
        self.coverage = Coverage(inputs)
        self.sums = Sums(inputs, self.coverage)
        self.verdict: Verdict | None = None
        self.missing_could_change_top = False
        F = self.coverage.finding
        B = self.coverage.borrowed
        failures = {
            "site_coverage": self.coverage.site < 0.8,
            "evidence_coverage": not F.is_covered,
            "budget_exhausted": False,
            "decisive_site_missing": False,
            "too_few_sites": self.sums.pool_sites < 3,
            "too_few_patients": not any(map(self.sums.is_shown, inputs.indexes)),
            "no_clear_benefit": False,
        }
        lacks_coverage = failures["site_coverage"] or failures["evidence_coverage"]
        if any(failures.values()):
            s = self.sums.pool_sites if B.is_covered else max(self.sums.pool_sites, B.sites)
            could_suffice = F.holders + B.holders > 0 and s + max(F.new_holders, B.new_holders) >= 3
            failures["decisive_site_missing"] = not lacks_coverage and could_suffice
        else:
            verdict = Verdict(Model(self.sums))
            could_change = could_verdict_change(verdict)
            has_rare_holder = F.sites < 10 and F.holders > 0
            if could_change and has_rare_holder and verdict.members and verdict.model.finding_total < 100:
                failures["decisive_site_missing"] = True
            else:
                self.verdict = verdict
                self.missing_could_change_top = could_change or has_rare_holder or not B.is_covered
                failures["no_clear_benefit"] = not verdict.members
        lacks_sites = lacks_coverage or failures["decisive_site_missing"] or failures["too_few_sites"]
        failures["budget_exhausted"] = (F.has_refusal or B.has_refusal) and lacks_sites
        self.reasons = [reason for reason, is_failed in failures.items() if is_failed]
