"""The coverage from method version 2 on, and the reasons for an escalation in every version."""

from .document import HEARD_STATES, JsonObject
from .pooling import round6

UNKNOWN_BOUND = 16777217


def get_unheard_bound(document: JsonObject, site: JsonObject) -> int:
    """Return the part of U that site contributes, apart from the 2^44 of an unknown bound."""
    if site["state"] == "abstained" and site.get("reason") == "withheld":
        return next(int(entry["bound"]) for entry in document["withheld"] if entry["site"] == site["site"])
    is_ignored = site["state"] in HEARD_STATES or site["reason"] == "duplicate" and document["method_version"] < 3
    return 0 if is_ignored else int(site["catalog_bound"])


def check_withheld(document: JsonObject) -> None:
    """Raise ValueError unless the member withheld lists the withholding sites, within the limits of its bounds."""
    names = [site["site"] for site in document["sites"] if site["state"] == "abstained" and site.get("reason") == "withheld"]
    if [entry["site"] for entry in document["withheld"]] != names:
        raise ValueError("the sites of withheld differ from the abstaining sites whose reason is withheld")
    bounds = [entry["bound"] for entry in document["withheld"]]
    if not all(3 <= bound <= 10 for bound in bounds):
        raise ValueError("a bound in withheld is outside 3 to 10")
    if 20 * sum(bounds) > sum(packet["patient_count"] for packet in document["packets"]):
        raise ValueError("the bounds in withheld total over 5% of the patients in packets")


def is_incomplete(packet: JsonObject) -> bool:
    """Return whether packet lacks a section that the query needs, which is possible from method 5 on."""
    return not {"blocks", "earlier"}.isdisjoint(packet.get("unpaid_sections", []))


def get_packet_bound(packet: JsonObject) -> int:
    """Return the part of U that packet contributes."""
    return int(packet.get("unsent_bound", 0) + (packet["patient_count"] if is_incomplete(packet) else 0))


def sum_unsent_bounds(document: JsonObject) -> int:
    """Return the part of U that the outdated and the incomplete packets contribute."""
    return sum(map(get_packet_bound, document["packets"]))


class Coverage:
    """The section Coverage."""

    def __init__(self, document: JsonObject) -> None:
        sites = [site for site in document["sites"] if site.get("reason") != "duplicate"]
        bounds = [get_unheard_bound(document, site) for site in document["sites"]]
        H: int = sum(packet["patient_count"] for packet in document["packets"] if not is_incomplete(packet))
        U = sum(bound + (2**44 if bound >= UNKNOWN_BOUND else 0) for bound in bounds) + sum_unsent_bounds(document)
        self.site = round6(sum(site["state"] in HEARD_STATES for site in sites) / max(len(sites), 1))
        self.evidence = 1 if U == 0 else (20 * H // (H + U)) / 20
        self.bounds = [bound for site, bound in zip(document["sites"], bounds) if bound > 0 and site["state"] not in HEARD_STATES]
        self.missing_share = 0 if U == 0 else float(U) / float(H + U)


class Minimums:
    def __init__(self, document: JsonObject, site_coverage: float, evidence_coverage: float, has_shown_therapy: bool) -> None:
        self.low_site, self.low_evidence = site_coverage < 0.8, evidence_coverage < 0.9
        self.too_few_sites, self.too_few_patients = len(document["packets"]) < 3, not has_shown_therapy
        self.is_exhausted = any(site.get("reason") == "budget_exhausted" for site in document["sites"]) or sum_unsent_bounds(document) > 0
        self.are_met = not (self.low_site or self.low_evidence or self.too_few_sites or self.too_few_patients)

    def list_reasons(self, is_decisive: bool, lacks_benefit: bool) -> list[str]:
        conditions = {
            "site_coverage": self.low_site,
            "evidence_coverage": self.low_evidence,
            "budget_exhausted": self.is_exhausted and (self.low_site or self.low_evidence or is_decisive or self.too_few_sites),
            "decisive_site_missing": is_decisive,
            "too_few_sites": self.too_few_sites,
            "too_few_patients": self.too_few_patients,
            "no_clear_benefit": lacks_benefit,
        }
        return [reason for reason, holds in conditions.items() if holds]
