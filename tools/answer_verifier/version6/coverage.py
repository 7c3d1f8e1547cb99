"""The section Coverage of method-6.md."""

from ..pooling import round6, sum_in_order
from .inputs import FINDING_ROLES, UNKNOWN_UNSENT, Inputs, Stratum


class Group:
    def __init__(self, strata: list[Stratum], sites: list[str]) -> None:
        self.strata = strata
        self.packets = [packet for stratum in strata for packet in stratum.packets.values()]
        results = [item for stratum in strata for item in stratum.results.items()]
        unsent = dict.fromkeys(sites, 0)
        for site, result in results:
            unsent[site] += result.unsent
        senders = {packet.site for packet in self.packets}
        holders = {site for site, u in unsent.items() if u > 0}
        self.sent = sum(packet.patient_count for packet in self.packets)
        self.bound = sum(unsent.values())
        self.sites = len(senders)
        self.holders = len(holders)
        self.new_holders = len(holders - senders)
        self.squares = sum_in_order(float(u) * float(u) for u in unsent.values())
        self.coverage = 1.0
        if self.bound > 0:
            self.coverage = 0 if self.bound >= UNKNOWN_UNSENT else (20 * self.sent // (self.sent + self.bound)) / 20
        self.is_covered = self.coverage >= 0.9
        self.has_refusal = any(r.reason == "budget_exhausted" or r.packet and r.bound for _, r in results)


class Coverage:
    def __init__(self, inputs: Inputs) -> None:
        self.finding = Group(inputs.list_strata(*FINDING_ROLES), inputs.sites)
        self.borrowed = Group(inputs.list_strata("borrowed"), inputs.sites)
        other_strata = inputs.list_strata("other_endpoint")
        self.other_endpoints = {
            endpoint: Group([stratum for stratum in other_strata if stratum.endpoint == endpoint], inputs.sites)
            for endpoint in dict.fromkeys(stratum.endpoint for stratum in other_strata)
        }
        self.listed = [inputs.find_listed_result(site) for site in inputs.sites]
        counted = [result for result in self.listed if result.reason != "duplicate"]
        self.site = round6(sum(result.is_heard for result in counted) / max(len(counted), 1))

    def get_group(self, stratum: Stratum) -> Group:
        if stratum.role == "other_endpoint":
            return self.other_endpoints[stratum.endpoint]
        return self.borrowed if stratum.role == "borrowed" else self.finding
