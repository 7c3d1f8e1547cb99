"""The evidence that the sites did not send: method-5-unsent-evidence.md, and the values that method 4 has in its stead."""

from ..document import HEARD_STATES, JsonObject
from ..notes import UNHEARD_CAVEAT
from ..status import Coverage, Minimums, get_packet_bound, get_unheard_bound


class UnsentEvidence:
    """bounds and unrefined_bounds are the inputs of the two analyses, and caveat is the sentence for missing_could_change_top."""

    def __init__(self, document: JsonObject) -> None:
        self.bounds = Coverage(document).bounds
        self.unrefined_bounds: list[int] = []
        self.caveat = UNHEARD_CAVEAT

    def is_completable(self, minimums: Minimums) -> bool:
        return False


class UnsentEvidenceVersion5(UnsentEvidence):
    def __init__(self, document: JsonObject) -> None:
        packets = document["packets"]
        packet_bounds = list(filter(None, map(get_packet_bound, packets)))
        holders = [site for site in document["sites"] if get_unheard_bound(document, site) > 0]
        self.bounds = packet_bounds + [get_unheard_bound(document, site) for site in holders]
        self.unrefined_bounds = [packet["patient_count"] for packet in packets if packet.get("unpaid_sections") == ["optional_blocks"]]
        self.has_enough_holders = bool(document["therapies"]) and len(packets) + sum(site["reason"] != "duplicate" for site in holders) >= 3
        if not (packet_bounds or self.unrefined_bounds or any(site["state"] in HEARD_STATES for site in holders)):
            self.caveat = UNHEARD_CAVEAT
        elif any(site["state"] not in HEARD_STATES for site in holders):
            self.caveat = "Sites that were not heard, or counts that others did not send to save their disclosure budgets, could change the result."
        else:
            self.caveat = "Counts that sites did not send, to save their disclosure budgets, could change the result."

    def is_completable(self, minimums: Minimums) -> bool:
        return not (minimums.low_site or minimums.low_evidence or minimums.are_met) and bool(self.bounds) and self.has_enough_holders
