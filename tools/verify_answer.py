#!/usr/bin/env python3
"""Recompute answers from their packets documents, following docs/method.md and sharing no code with oncopool.

    verify_answer.py ANSWER.json PACKETS.json
    verify_answer.py DIRECTORY        (of NAME.answer.json and NAME.packets.json pairs)

Exits with 0 only if every answer is reproduced byte for byte. Variable names in formulas are those of docs/method.md.
"""

import hashlib
import json
import re
import struct
import sys
import time
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from math import floor, inf, sqrt
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]

SITE_STATES = ("included", "abstained", "refused", "missing")
BUCKET_LIMITS = (16, 64, 256, 1024, 4096)
ODDS_RATIOS = {"stage": 4, "line": 4}
TARGETED_ODDS_RATIOS = {"stage": 1.4, "line": 1.6}
METHOD = json.loads("""
{"version":1, "prior_strength":6, "prior_rate":0.3, "initial_tau_squared":0.09, "tau_prior_weight":200,
 "min_tau_squared":0.01, "max_tau_squared":1, "min_working_rate":0.02, "max_working_rate":0.98, "iteration_count":3,
 "interval_z":1.96, "score_z":1, "min_beta":0.5, "min_contributing_sites":3, "min_ranked_count":5,
 "min_ranked_sites":2, "min_off_target_percent":20, "min_rival_count":3, "sparse_count":30, "rare_count":100,
 "rare_site_count":10, "estimate_z":2, "estimate_offset":3, "tie_z":1, "missing_z":3, "confirming_z":1,
 "disagreement_z":2, "min_disagreement_variance":0.25, "max_challenge_deviation":0.15, "stage_odds_ratio":4,
 "line_odds_ratio":4, "targeted_stage_odds_ratio":1.4, "targeted_line_odds_ratio":1.6, "offset_z":0.5,
 "max_offset_deviation":0.02, "max_offset_courses":5}""")


def clamp(x: float, lo: float, hi: float) -> float:
    return min(max(x, lo), hi)


def to_millionths(x: float) -> int:
    return floor(x * 1000000 + 0.5)


def round6(x: float) -> float:
    return to_millionths(x) / 1000000


def compute_variance(a: float, b: float) -> float:
    mean = a / (a + b)
    return mean * (1 - mean) / (a + b + 1)


def compute_lower_quantile(a: float, b: float, z: float) -> float:
    b = max(b, 0.5)
    c, d = 1 / (9 * a), 1 / (9 * b)
    e, f = 1 - c, 1 - d
    u = e * e - z * z * c
    if e <= 0 or u <= 0:
        return 0.0
    y = u / (e * f + z * sqrt(d * u + f * f * c))
    s = a * (y * y * y)
    return s / (s + b)


@dataclass
class Bucket:
    K: int = 0
    N: float = 0.0
    R: float = 0.0
    NN: float = 0.0
    NR: float = 0.0
    RR: float = 0.0
    S: float = 0.0

    def compute_terms(self, q: float, tau2: float) -> tuple[float, float, float, float, float]:
        """Return v, B, X, V and w at the working rate q."""
        v = q * (1 - q)
        B = v * self.N + (1 - 2 * v) * self.S
        X = v * v * max(0, self.NN - self.N - 2 * self.S)
        V = B + tau2 * X
        return v, B, X, V, v * self.N / V


class Therapy:
    """One therapy's sums over the packets, and its posterior."""

    def __init__(self, index: int, document: JsonObject, packets: list[JsonObject]) -> None:
        self.index = index
        self.name: str = document["therapies"][index]
        self.excluded = self.name in document["excluded_therapies"]
        self.courses = self.sites = 0
        self.q = 0.3
        self.n = self.r = self.alpha = self.beta = self.rate = self.var = self.score = 0.0
        buckets = [Bucket() for _ in range(len(BUCKET_LIMITS) + 1)]
        for packet in packets:
            r, c = self.get_counts(packet)
            if c == 0 and packet["noise_variance"] == 0:
                continue
            self.courses += int(c)
            self.sites += c > 0
            bucket = buckets[bisect_right(BUCKET_LIMITS, c)]
            bucket.K += 1
            bucket.N += c
            bucket.R += r
            bucket.NN += c * c
            bucket.NR += c * r
            bucket.RR += r * r
            bucket.S += packet["noise_variance"]
        self.buckets = [bucket for bucket in buckets if bucket.N > 0]

    def get_counts(self, packet: JsonObject) -> tuple[float, float]:
        """Return the packet's responder and course counts."""
        r = float(packet["responders"][self.index])
        return r, r + packet["non_responders"][self.index]


def fit_prior_mean(therapies: list[Therapy], tau2: float) -> float:
    """Run step 1: set each therapy's n and r, and return m."""
    top, bottom = 0.3, 1.0
    for t in therapies:
        t.n = y = 0.0
        for bucket in t.buckets:
            v, _, _, V, w = bucket.compute_terms(t.q, tau2)
            t.n += w * bucket.N
            y += w * bucket.R - (1 - 2 * t.q) * bucket.S * (v / V) * (1 - w)
        t.r = clamp(y, 0, t.n)
        top += t.r / (t.n + 6)
        bottom += t.n / (t.n + 6)
    return top / bottom


def fit_tau2(therapies: list[Therapy], m: float, tau2: float) -> float:
    """Run step 2: set each therapy's q, and return the new tau2."""
    top, bottom = 18.0, 200.0
    for t in therapies:
        p = (t.r + 6 * m) / (t.n + 6)
        t.q = clamp(p, 0.02, 0.98)
        for bucket in t.buckets:
            _, B, X, V, w = bucket.compute_terms(t.q, tau2)
            Q = bucket.RR - 2 * p * bucket.NR + p * p * bucket.NN
            g = bucket.K * X / (V * V)
            h = max(0, 1 - w * bucket.N / (bucket.K * (t.n + 6)))
            top += g * (Q - h * B)
            bottom += g * h * X
    return clamp(top / bottom, 0.01, 1)


def compute_sd(a: Therapy, b: Therapy) -> float:
    return sqrt(a.var + b.var)


def is_tied(a: Therapy, b: Therapy) -> bool:
    return a.rate - b.rate < compute_sd(a, b)


class Pool:
    """The sections Pooling and Ranking, applied to packets."""

    def __init__(self, document: JsonObject, packets: list[JsonObject]) -> None:
        self.document, self.packets = document, packets
        self.therapies = [Therapy(index, document, packets) for index in range(len(document["therapies"]))]
        self.tau2 = 0.09
        for _ in range(3):
            self.tau2 = fit_tau2(self.therapies, fit_prior_mean(self.therapies, self.tau2), self.tau2)
        self.m = fit_prior_mean(self.therapies, self.tau2)
        self.total = 0.0  # Not sum(), which compensates rounding errors from Python 3.12 on.
        for t in self.therapies:
            t.alpha, t.beta = t.r + 6 * self.m, t.n - t.r + 6 * (1 - self.m)
            t.rate, t.var = t.alpha / (t.alpha + t.beta), compute_variance(t.alpha, t.beta)
            t.score = compute_lower_quantile(t.alpha, t.beta, 1)
            self.total += t.n
        eligible = [t for t in self.therapies if not t.excluded and t.n >= 5 and t.sites >= 2]
        self.order = sorted(eligible, key=lambda t: -t.score)
        self.withheld: list[Therapy] = []
        while self.order and self.is_minority(self.order[0]):
            self.withheld.append(self.order.pop(0))
        self.has_benefit = bool(self.order) and self.order[0].score > self.m

    def is_minority(self, t: Therapy) -> bool:
        course_count = sum(other.courses for other in self.therapies)
        return t.name in self.document["off_target_therapies"] and 100 * t.courses < 20 * course_count

    def list_rivals(self, a: Therapy) -> list[Therapy]:
        return [t for t in self.therapies if t is not a and not t.excluded and t not in self.withheld and t.n >= 3]

    def compute_contrast(self, a: Therapy, b: Therapy) -> tuple[float, float]:
        """Return the within-site difference of a and b, and its deviation."""
        p = clamp((a.rate + b.rate) / 2, 0.02, 0.98)
        v = p * (1 - p)
        top = bottom = 0.0
        for packet in self.packets:
            (r1, c1), (r2, c2) = a.get_counts(packet), b.get_counts(packet)
            if c1 > 0 and c2 > 0:
                D = v * (c1 + c2) + 2 * self.tau2 * (v * v) * (c1 * c2)
                if packet["noise_variance"] != 0:
                    D += (1 - 2 * v) * packet["noise_variance"] * (c1 / c2 + c2 / c1)
                top += (r1 * c2 - r2 * c1) / D
                bottom += c1 * c2 / D
        return (0.0, inf) if bottom == 0 else (top / bottom, sqrt(1 / bottom))


class Coverage:
    """The section Coverage."""

    def __init__(self, document: JsonObject) -> None:
        sites = document["sites"]
        heard = [site for site in sites if site["state"] in ("included", "abstained")]
        H = sum(packet["patient_count"] for packet in document["packets"])
        C = sum(site["catalog_bound"] for site in heard)
        U = sum(site["catalog_bound"] for site in sites) - C
        E = U if C == 0 else U * min(1, (H + 2 * sqrt(H) + 3) / C)
        self.H, self.U, self.E = H, U, E
        self.site = round6(len(heard) / len(sites)) if sites else 0
        self.evidence = 1 if U == 0 else to_millionths(H / (H + E)) // 10000 * 10000 / 1000000


def generate_candidates(pool: Pool, k: int) -> Iterator[JsonObject]:
    best = pool.order[0]
    others = [t for t in pool.therapies if t is not best and t.sites > 0]
    for other, s in [(best, 0)] + [(t, s) for t in others for s in (k // 2, k)]:
        yield {
            "responders": [s if t is other else 0 for t in pool.therapies],
            "non_responders": [k - s if t is best else 0 for t in pool.therapies],
            "noise_variance": 0,
        }


def is_missing_site_decisive(pool: Pool, coverage: Coverage) -> bool:
    is_sparse = pool.total < 30 or (len(pool.packets) < 10 and pool.total < 100)
    k = min(floor(coverage.E) if coverage.E < coverage.U / 2 else coverage.U, 100)
    if k == 0 or not pool.has_benefit or not is_sparse:
        return False
    trials = (Pool(pool.document, pool.packets + [candidate]) for candidate in generate_candidates(pool, k))
    return any(not trial.has_benefit or trial.order[0].index != pool.order[0].index for trial in trials)


def list_reasons(pool: Pool, coverage: Coverage) -> list[str]:
    low_site, low_evidence = coverage.site < 0.8, coverage.evidence < 0.9
    decisive, too_few_sites = is_missing_site_decisive(pool, coverage), len(pool.packets) < 3
    exhausted = any(site.get("reason") == "budget_exhausted" for site in pool.document["sites"])
    conditions = {
        "site_coverage": low_site,
        "evidence_coverage": low_evidence,
        "budget_exhausted": exhausted and (low_site or low_evidence or decisive or too_few_sites),
        "decisive_site_missing": decisive,
        "too_few_sites": too_few_sites,
        "too_few_patients": not pool.order,
        "no_clear_benefit": bool(pool.order) and not pool.has_benefit,
    }
    return [reason for reason, holds in conditions.items() if holds]


def add_offset(t: Therapy, packets: list[JsonObject]) -> tuple[float, float]:
    """Return the a and b of the section "Figures shown" for U > 0."""
    key = sum(int(packet["release_id"][:16], 16) for packet in packets if any(t.get_counts(packet))) % 2**64
    digest = hashlib.sha256(struct.pack(">QB", key, t.index)).digest()
    variate = (sum(struct.unpack_from(">4H", digest)) - 131070) / 37837
    d = min(0.5 * sqrt(t.var), 0.02, 5 / (t.alpha + t.beta))
    p = clamp(t.rate + d * variate, 0.000001, 0.999999)
    s = (t.alpha + t.beta + 1) * t.var / (t.var + d * d) - 1
    return s * p, s * (1 - p)


def build_ranking_entry(t: Therapy, leader: Therapy, pool: Pool, coverage: Coverage) -> JsonObject:
    a, b = add_offset(t, pool.packets) if coverage.U > 0 else (t.alpha, t.beta)
    steps = 100 if t.n < 1000 else 200 if t.n < 4000 else 500
    patient_count = (max(t.courses, 0) + 2) // 5 * 5
    rates = {
        "response_rate": a / (a + b),
        "lower": compute_lower_quantile(a, b, 1.96),
        "upper": 1 - compute_lower_quantile(b, a, 1.96),
    }
    return {
        "therapy": t.name,
        **{name: floor(x * steps + 0.5) / steps for name, x in rates.items()},
        "patient_count": patient_count,
        "site_count": min(t.sites, patient_count),
        "tied_with_leader": t is not leader and is_tied(leader, t),
    }


def build_suggestion(pool: Pool, coverage: Coverage, withheld: list[str]) -> JsonObject:
    """Return the members of the answer that the section "A suggestion" determines."""
    best = challenger = pool.order[0]
    confirmed, strength, next_strength = True, -inf, -inf
    for t in pool.order[1:]:
        difference, deviation = pool.compute_contrast(best, t)
        z = difference / deviation
        if z < 1 and not is_tied(best, t):
            confirmed = False
        if deviation > 0.15 or pool.is_minority(t):
            continue
        ratio = compute_sd(best, t) / deviation
        s = min(-z, (best.rate - t.rate) / deviation - z - 2 * sqrt(max(1 - ratio * ratio, 0.25)))
        if s > strength:
            challenger, next_strength, strength = t, strength, s
        else:
            next_strength = max(next_strength, s)
    reordered = strength > 0
    leader = challenger if reordered else best
    others = [t for t in pool.order if t is not leader]
    ranking = [build_ranking_entry(t, leader, pool, coverage) for t in [leader, *others]]

    open_factors = [factor for factor in ODDS_RATIOS if factor not in pool.document["profile"]]
    odds_ratios = TARGETED_ODDS_RATIOS if leader.name in pool.document["targeted_therapies"] else ODDS_RATIOS
    bias = 1.0
    for factor in open_factors:
        bias *= odds_ratios[factor]
    case_mix = any(leader.score * (1 - t.rate) < bias * (t.rate * (1 - leader.score)) for t in others)
    reversal = (["sites"] if reordered or not confirmed else []) + (open_factors if case_mix else [])
    is_close = bool(reversal) or any(is_tied(leader, t) for t in pool.list_rivals(leader))

    could_change = False
    if coverage.U != 0:
        margin = 3 * sqrt(coverage.E / (coverage.H + coverage.E))
        could_change = (
            any(best.score - t.score < margin * compute_sd(best, t) for t in pool.list_rivals(best))
            or best.score - pool.m < margin * sqrt(best.var)
            or abs(strength) < margin
            or (reordered and strength - next_strength < margin)
        )

    parts = [f"{leader.name} ranks first on observed response rates, which are not proof of benefit"]
    if reordered:
        parts.append(f"it did better than {others[0].name} at the sites that gave both")
    elif any(entry["tied_with_leader"] for entry in ranking):
        parts.append("another therapy is tied with it")
    if reversal:
        parts.append(f"differences in {' or '.join(reversal)} could reverse the order")
    elif open_factors:
        parts.append("giving both stage and line would compare more similar patients")
    for name in withheld:
        parts.append(f"{name} is not ranked, because the profile lacks its target and few matching patients received it")
    if could_change:
        parts.append("sites that were not heard could change the order")
    return {
        "status": "suggestion",
        "message": "; ".join(parts),
        "ranking": ranking,
        "separation": "close" if is_close else "clear",
        "reordered_within_sites": reordered,
        "reversal_possible": reversal,
        "missing_could_change_top": could_change,
    }


def build_site_members(document: JsonObject) -> JsonObject:
    """Return the members of the answer from evidence_age to missing."""
    sites = document["sites"]
    by_state = {state: [site for site in sites if site["state"] == state] for state in SITE_STATES}
    members: JsonObject = {}
    if import_times := [site["imported_at"] for site in by_state["included"]]:
        oldest, newest = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(select(import_times))) for select in (min, max))
        members["evidence_age"] = {"oldest": oldest, "newest": newest}
    members["regions"] = []
    for region in sorted({site["region"] for site in sites}):
        states = [site["state"] for site in sites if site["region"] == region]
        members["regions"].append({"region": region, "enrolled": len(states), **{s: states.count(s) for s in SITE_STATES}})
    members["included"] = [{key: packet[key] for key in ("site", "evidence_version")} for packet in document["packets"]]
    members["abstained"] = [site["site"] for site in by_state["abstained"]]
    for state in ("refused", "missing"):
        members[state] = [
            {**{key: site[key] for key in ("site", "region", "reason")}, "may_hold_cases": site["catalog_bound"] > 0}
            for site in by_state[state]
        ]
    return members


def build_answer(document: JsonObject, packets_sha256: str) -> JsonObject:
    pool, coverage = Pool(document, document["packets"]), Coverage(document)
    reasons = list_reasons(pool, coverage)
    withheld = [t.name for t in pool.therapies if t in pool.withheld]
    escalation = {
        **{key: document[key] for key in ("query_id", "created_at", "profile")},
        "status": "insufficient_evidence",
        "message": "insufficient evidence, escalate",
        "reasons": reasons,
        "ranking": [],
        "withheld": withheld,
        "separation": "none",
        "reordered_within_sites": False,
        "reversal_possible": [],
        "missing_could_change_top": False,
        "warnings": document["warnings"],
        "coverage": {"site": coverage.site, "evidence": coverage.evidence, "required_site": 0.8, "required_evidence": 0.9},
        "closed_by": document["closed_by"],
        **build_site_members(document),
        "method": METHOD,
        "packets_sha256": packets_sha256,
    }
    return escalation if reasons else escalation | build_suggestion(pool, coverage, withheld)


def render_json(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ",".join(f"{render_json(key)}:{render_json(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(render_json, value)) + "]"
    if isinstance(value, str):
        escaped = value.replace("\\", "\\\\").replace('"', '\\"')
        return '"' + re.sub("[\x00-\x1f<>&]", lambda match: f"\\u{ord(match[0]):04x}", escaped) + '"'
    if isinstance(value, float):
        return f"{value:.6f}".rstrip("0").rstrip(".")
    return json.dumps(value)


def check_packets(document: JsonObject) -> None:
    """Raise ValueError if the packets document has another method version or contradicts itself."""
    if document["method_version"] != METHOD["version"]:
        raise ValueError(f"method_version is {document['method_version']}, expected {METHOD['version']}")
    included = [site["site"] for site in document["sites"] if site["state"] == "included"]
    if [packet["site"] for packet in document["packets"]] != included:
        raise ValueError("the sites of packets differ from the sites whose state is included")
    for packet in document["packets"]:
        columns = zip(document["therapies"], packet["responders"], packet["non_responders"], packet["std_error"], strict=True)
        for therapy, r, f, std_error in columns:
            expected = round6(sqrt(compute_variance(max(r, 0) + 1, max(f, 0) + 1)))
            if std_error != expected:
                raise ValueError(f"std_error of {therapy} at {packet['site']} is {std_error}, expected {expected}")


def verify_answer(answer_bytes: bytes, packets_bytes: bytes) -> None:
    """Raise ValueError, naming each member that differs, unless answer_bytes follows from packets_bytes."""
    document = json.loads(packets_bytes)
    check_packets(document)
    expected = build_answer(document, hashlib.sha256(packets_bytes).hexdigest())
    if answer_bytes == render_json(expected).encode():
        return
    actual = json.loads(answer_bytes)
    differences = [
        f"{key} is {json.dumps(actual.get(key))}, expected {json.dumps(expected.get(key))}"
        for key in expected | actual
        if actual.get(key) != expected.get(key)
    ]
    raise ValueError("; ".join(differences) or "the values are equal, but the answer's JSON encoding differs")


def list_pairs(directory: Path) -> list[tuple[Path, Path]]:
    """Return a pair for every answer or packets file in directory, so that an unpaired file fails."""
    names = {path.name.rsplit(".", 2)[0] for kind in ("answer", "packets") for path in directory.glob(f"*.{kind}.json")}
    return [(directory / f"{name}.answer.json", directory / f"{name}.packets.json") for name in sorted(names)]


def main() -> int:
    paths = [Path(argument) for argument in sys.argv[1:]]
    if len(paths) not in (1, 2):
        print(__doc__, file=sys.stderr)
        return 2
    pairs = list_pairs(paths[0]) if len(paths) == 1 else [(paths[0], paths[1])]
    if not pairs:
        print(f"{paths[0]}: expected a directory of NAME.answer.json and NAME.packets.json files", file=sys.stderr)
        return 2
    failure_count = 0
    for answer_path, packets_path in pairs:
        try:
            verify_answer(answer_path.read_bytes(), packets_path.read_bytes())
        except (OSError, ValueError, LookupError, TypeError, ArithmeticError) as error:
            print(f"{answer_path}: {type(error).__name__}: {error}", file=sys.stderr)
            failure_count += 1
    print(f"{len(pairs) - failure_count} of {len(pairs)} answers reproduced byte for byte")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
