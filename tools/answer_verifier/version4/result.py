"""The section Status of method-4.md."""

from collections import Counter
from math import floor, sqrt

from ..document import JsonObject
from ..status import Coverage, Minimums
from .decision import Decision, DecisionVersion5, HeardEvidence, read_therapy
from .missing_sites import analyze_missing_sites
from .selection import Selection
from .unsent import UnsentEvidence, UnsentEvidenceVersion5

DECISION_TYPES = {4: Decision, 5: DecisionVersion5}
UNSENT_EVIDENCE_TYPES = {4: UnsentEvidence, 5: UnsentEvidenceVersion5}


def count_equal_packets(packets: list[JsonObject]) -> int:
    exact_packets = (packet for packet in packets if packet["noise_variance"] == 0)
    group_sizes = Counter((packet["patient_count"], *zip(packet["responders"], packet["non_responders"])) for packet in exact_packets)
    for (patient_count, *pairs), k in group_sizes.most_common():
        if k < 2:
            break
        C, P = 0, 1.0
        for pair in dict.fromkeys(pairs):
            for x in pair:
                C += x
                P = P * max(6.28 * x, 1)
        q, risk = sqrt(6.28 * C / P) / (patient_count - 2), float(len(packets))
        for j in range(2, k + 1):
            risk = risk * q * (len(packets) - j + 1) / j
        if risk < 0.01:
            return k
    return 0


class Result:
    """decision is None in an answer without figures, and selection is empty in an escalation."""

    def __init__(self, document: JsonObject) -> None:
        evidence = HeardEvidence(document)
        self.document, self.fit, self.coverage = document, evidence.fit, Coverage(document)
        self.therapies = [read_therapy(document, self.fit, t) for t in self.fit.therapies]
        self.equal_packets = count_equal_packets(document["packets"])
        minimums = Minimums(document, self.coverage.site, self.coverage.evidence, bool(self.fit.shown))
        self.decision: Decision | None = None
        self.unsent = UNSENT_EVIDENCE_TYPES[document["method_version"]](document)
        self.selection, self.could_change, is_decisive = Selection(), False, self.unsent.is_completable(minimums)
        if minimums.are_met:
            decision = DECISION_TYPES[document["method_version"]](self.therapies, self.fit.counts.patients, evidence)
            could_change, is_decisive = analyze_missing_sites(decision, self.unsent)
            if not is_decisive:
                self.decision, self.selection, self.could_change = decision, decision.selection, could_change
        self.reasons = minimums.list_reasons(is_decisive, lacks_benefit=self.decision is not None and not self.selection.members)
        self.disagree = self.decision is not None and self.fit.correlation > 0.12
        self.lacks_own_rates = bool(document.get("patient_block")) and not self.fit.own_type
        self.leading_probability = min(floor(self.selection.probability * 20) / 20, 0.95)

    def classify_separation(self, ranking_row_count: int) -> str:
        if not self.selection.members:
            return "none"
        first, *others = self.selection.members
        if first in self.fit.confined or self.lacks_own_rates or self.decision and self.decision.avoided:
            return "close"
        is_certain = not others and self.leading_probability == 0.95 and ranking_row_count >= 2 and not self.disagree
        return "clear" if is_certain and self.fit.effective[first] >= 100 and self.fit.sites[first] >= 10 else "close"
