"""Packets documents with the standings of the clinical rules, for profiles that are drawn from the conditions of those rules."""

import hashlib
from random import Random

from answer_verifier.clinical.biomarker import Biomarker, list_matched_criteria
from answer_verifier.clinical.cancer_types import get_lineage, load_cancer_types
from answer_verifier.clinical.guidance import Guidance, omit_empty_members
from answer_verifier.clinical.patient import LINE_QUALIFIERS, STAGE_QUALIFIERS
from answer_verifier.clinical.regimens import find_regimen_list
from answer_verifier.clinical.rules import RULE_KINDS, list_rules, load_rule_file
from answer_verifier.clinical.sources import TABLES, list_unique
from answer_verifier.document import JsonObject, render_json
from answer_verifier.layout import build_layout
from answer_verifier.validation import compute_std_errors
from answer_verifier.version4.answer import build_answer

STANDING_MEMBERS = ("therapies", "drugs", "standings", "therapy_notes", "single_stratum", "assessments", "not_matched", "patient_block", "warnings")
OTHER_VARIANTS = "wildtype negative positive amp high low fusion exon2 exon11 nonv600 G12 G12D R213* E746_A750del D770_N771insSVD K550fs X1010_splice".split()
PRIOR_FORMATS = ("{}", "{}", "{}", "{}", "adjuvant {}", "neoadjuvant {}", "salvage {}", "{} agent")


def draw_profile(random: Random) -> JsonObject:
    """Return a profile that meets, or nearly meets, the conditions of a few rules of one cancer type."""
    def draw_some(items: list[str], max_count: int) -> list[str]:
        return list_unique(random.choices(items, k=random.randint(0, max_count))) if items else []

    all_rules = [rule for kind in RULE_KINDS for rule in list_rules(kind)]
    rules = [random.choice(all_rules)]
    code = random.choice(rules[0].cancer_types or random.choice(all_rules).cancer_types or list(load_cancer_types()))
    code = random.choice([code, code, random.choice([other for other in load_cancer_types() if code in get_lineage(other)])])
    rules += random.sample([rule for rule in all_rules if not rule.cancer_types or set(rule.cancer_types) & set(get_lineage(code))], 2)
    findings = [random.choice(listed) for rule in rules for listed in (rule.findings, rule.except_findings, rule.beside, rule.unless) if listed]
    findings = [
        random.choice([b, b, b, random.choice(list_matched_criteria(b)), Biomarker(b.gene, random.choice(OTHER_VARIANTS))])
        for b in findings if random.random() < 0.8
    ]
    findings = [b for b in findings if len(list_matched_criteria(b)) > 1 or not b.variant.startswith(("exon", "non")) and not b.is_codon]
    matched = [random.choice([b, b, b, random.choice(list_matched_criteria(b))]) for b in findings[:random.choice([0, 1, 1, 2])]]
    drugs = [name for rule in rules for name in rule.after * 3 + rule.drugs + rule.partners]
    drugs += [drug.name for drug in random.choice(find_regimen_list(code).regimens).drugs] + random.sample(list(load_rule_file().subclasses), 1)
    qualifiers = [term for rule in rules for term in draw_some(rule.qualifiers, 2) + draw_some(rule.except_qualifiers, 1)]
    qualifiers += draw_some([*STAGE_QUALIFIERS.values(), *LINE_QUALIFIERS.values(), "refractory", *load_rule_file().resistance_terms], 1)
    matched_type = random.choice([code, code, code, code, *get_lineage(code)[1:2], ""])
    return {"cancer_type": matched_type, "biomarkers": [omit_empty_members(b._asdict()) for b in matched]} | omit_empty_members({
        "stage": random.choice(["", "", "IV", "IV", "II", "III"]), "line": random.choice([0, 0, 1, 1, 2, 3]), "endpoint": "response",
        "context": [omit_empty_members(b._asdict()) for b in findings if b not in matched],
        "prior_therapies": [random.choice(PRIOR_FORMATS).format(name) for name in draw_some(drugs, 3)], "qualifiers": list_unique(qualifiers),
        "context_cancer_type": "" if matched_type == code else random.choice([code, code, ""]), "after": random.choice(["", "", "", random.choice(drugs)]),
        "ecog": random.choice(["", "", "", "0-1", "2+"]), "therapy_level": random.choice(["", "regimen"]),
    })


def draw_packets(random: Random, rankable: list[int], therapy_count: int) -> list[JsonObject]:
    """Return no packets, or four in which up to 12 therapies have courses and one of rankable leads."""
    given = {*random.sample(range(therapy_count), min(therapy_count, 11)), leader := random.choice(rankable or [0])}
    responders = [45 if t == leader else 15 * (t in given) for t in range(therapy_count)]
    counts = {"patient_count": 60 * len(given), "responders": responders, "non_responders": [count and 60 - count for count in responders]}
    zeros = dict.fromkeys(("excess", "overlap", "combination_courses"), [0] * therapy_count)
    return [
        {"site": f"s{index}", "evidence_version": 1, "release_id": f"{index:032x}", **counts, "patient_count": 60 * len(given) - index}
        | {"std_error": compute_std_errors(counts), "noise_variance": 0, **zeros}
        for index in range(random.choice([0, 4, 4, 4, 4]))
    ]


def build_honest_document(seed: int) -> JsonObject:
    random = Random(seed)
    profile, method_version = draw_profile(random), random.choice([4, 5, 5, 5])
    if not profile["cancer_type"]:
        del profile["cancer_type"]
    guidance = Guidance(profile)
    therapy_count = len(guidance.therapies)
    packets = draw_packets(random, [t for t, assessment in enumerate(guidance.assessments) if assessment.is_rankable], therapy_count)
    members = {
        "query_id": f"q{seed}", "method_version": method_version, "hospital": "s0", "created_at": "2027-01-01T00:00:00Z", "closed_by": "complete",
        "profile": profile, "rules_version": TABLES["rules_version"], "therapy_notes": [""] * therapy_count, "warnings": [], "withheld": [],
        "sites": [{"site": f"s{index}", "region": "r", "imported_at": 0, "state": "included" if packets else "abstained"} for index in range(4)],
        "packets": packets, **guidance.build_decision_members(method_version),
    }
    names = (name.removesuffix("?") for name in build_layout(method_version, has_drugs=True))
    document = {name: members[name] for name in names if members[name] is not None}
    return document | guidance.build_text_members(build_answer(document))


def render_pair(document: JsonObject) -> tuple[bytes, bytes]:
    """Return the answer that follows from document, and document itself."""
    packets_bytes = render_json(document).encode()
    return render_json(build_answer(document) | {"packets_sha256": hashlib.sha256(packets_bytes).hexdigest()}).encode(), packets_bytes
