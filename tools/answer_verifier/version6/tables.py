"""The section Tables of method-6-verdict.md."""

from dataclasses import dataclass

from .inputs import INTERVALS, Counts, Inputs, Packet, Stratum


@dataclass
class Entry:
    n: list[int]
    d: list[int]
    overlap: int = 0
    excess: int = 0


@dataclass
class Table:
    entries: dict[int, Entry]
    is_life_table: bool
    V: int
    P: int


def build_life_table_entry(counts: Counts, subtrahend: Counts) -> Entry:
    n = [max(counts.at_risk[j] - subtrahend.at_risk[j], 0) for j in INTERVALS]
    return Entry(n, [min(max(counts.events[j] - subtrahend.events[j], 0), n[j]) for j in INTERVALS])


def build_binary_entry(counts: Counts, subtrahend: Counts | None, endpoint: str, V: int) -> Entry:
    responders = counts.responders
    non_responders = counts.non_responders
    overlap = counts.overlap
    excess = counts.excess
    if subtrahend is not None:
        responders -= subtrahend.responders
        non_responders -= subtrahend.non_responders
        overlap = max(overlap - subtrahend.overlap, 0)
        excess = min(max(excess - subtrahend.excess, -overlap), overlap)
    if V == 0:
        responders = max(responders, 0)
        non_responders = max(non_responders, 0)
    n = [responders + non_responders, 0, 0]
    if endpoint == "response":
        return Entry(n, [responders, 0, 0], overlap, excess)
    return Entry(n, [non_responders, 0, 0], overlap, -excess)


def build_table(inputs: Inputs, stratum: Stratum, packet: Packet) -> Table | None:
    is_borrowed = stratum.role == "borrowed"
    subtrahend = inputs.find_corresponding_packet("own", stratum, packet.site) if is_borrowed else None
    V = packet.noise_variance + (subtrahend.noise_variance if subtrahend else 0)
    P = packet.patient_count - (subtrahend.patient_count if subtrahend else 0)
    if V > 0 and (inputs.is_mixed or P <= 0):
        return None
    if inputs.uses_life_tables and subtrahend and subtrahend.has_life_table != packet.has_life_table:
        return None
    table = Table({}, inputs.uses_life_tables and packet.has_life_table, V, P)
    for t, counts in packet.given.items():
        if is_borrowed and not inputs.therapies[t].is_borrowable:
            continue
        subtracted = subtrahend.given.get(t, Counts()) if subtrahend else None
        if table.is_life_table:
            table.entries[t] = build_life_table_entry(counts, subtracted or Counts())
        elif (entry := build_binary_entry(counts, subtracted, inputs.endpoint, V)).n[0] or entry.d[0]:
            table.entries[t] = entry
    return table
