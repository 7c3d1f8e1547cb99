"""The texts that all method versions from 2 on share."""

from .document import JsonObject
from .status import UNKNOWN_BOUND, get_unheard_bound

ENDPOINT_NOTES = {
    "response": "A rate is the share of patients with a complete or partial response.",
    "no_next_treatment_6m": "A rate is the share of patients alive and without a next treatment 6 months after the start.",
    "alive_12m": "A rate is the share of patients alive 12 months after the start.",
}
ADJUSTMENT_NOTE = (
    "Rates are adjusted for site, cancer type, stage and line where similar patients received different therapies. "
    "Small counts are pulled toward the average."
)
OFFSET_NOTE = "To protect patients, rates are rounded and have a small random offset, which the intervals allow for."
PRIVACY_NOTE = "Privacy rules omit some matching patients, also at the sites that were heard. So does a missing outcome."
UNHEARD_CAVEAT = "Sites that were not heard could change the result."


def list_notes(document: JsonObject, has_figures: bool, offset_note: str = OFFSET_NOTE) -> list[str]:
    return [ENDPOINT_NOTES[document["profile"]["endpoint"]], ADJUSTMENT_NOTE, offset_note, PRIVACY_NOTE] if has_figures else [PRIVACY_NOTE]


def list_final_caveats(document: JsonObject, could_change: bool, is_suggestion: bool, change_caveat: str = UNHEARD_CAVEAT) -> list[str]:
    """Return the last sentences of the headline."""
    sentences = []
    if could_change:
        sentences.append(change_caveat)
    if is_suggestion:
        sentences.append("Observed rates are not proof of benefit.")
    for site in document["sites"]:
        if get_unheard_bound(document, site) >= UNKNOWN_BOUND:
            sentences.append(f"Site {site['site']} was not heard and may hold any number of matching patients.")
    return sentences
