"""Findings, and the criteria that each one meets."""

from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

from .protein import MIN_CODON_POSITION, ProteinChange, cut_position, is_canonical_substitution, parse_protein_change
from .sources import TABLES, list_unique

FAMILY_BY_GENE = {member: name for name, family in TABLES["gene_families"].items() for member in family["Members"]}
NORMAL_RESULTS = ("wildtype", "negative", "stable", "low", "intermediate", "proficient", "unmethylated")
DEFERRED_GENE = "?"


class Biomarker(NamedTuple):
    """An empty variant means any alteration."""

    gene: str = ""
    variant: str = ""

    def __str__(self) -> str:
        return f"{self.gene}:{self.variant}" if self.variant else self.gene

    @property
    def is_alteration(self) -> bool:
        return self.variant not in NORMAL_RESULTS and self.gene != DEFERRED_GENE

    @property
    def is_codon(self) -> bool:
        change = parse_protein_change(self.variant)
        return change is not None and change.kind == "codon"

    @property
    def is_sequence_change(self) -> bool:
        return bool(parse_protein_change(self.variant) or self.cut_any_exon()[0])

    @property
    def is_expression_only(self) -> bool:
        is_expression = self.variant in ("expression", "high") or self.variant == "positive" and self.gene not in TABLES["unstained_genes"]
        return is_expression and self.gene not in TABLES["markers"] and self.gene not in TABLES["protein_marker_genes"]

    def cut_any_exon(self) -> tuple[int, str]:
        """Split a variant such as "exon19del" into 19 and "del". The exon is 0 for another variant."""
        return cut_position(self.variant[4:]) if self.variant.startswith("exon") else (0, "")

    def cut_exon(self) -> tuple[int, str]:
        """Return cut_any_exon if sites can match on that exon."""
        exon, suffix = self.cut_any_exon()
        return (exon, suffix) if any(exon == listed["Exon"] for listed in TABLES["exon_ranges"].get(self.gene, [])) else (0, "")

    def cut_complement(self) -> "Biomarker | None":
        """Return BRAF:V600 for BRAF:nonv600."""
        return Biomarker(self.gene, self.variant[3:].upper()) if self.variant.startswith("non") else None

    def matches(self, criterion: "Biomarker") -> bool:
        is_own_class = criterion.gene == self.gene and not is_canonical_substitution(criterion.variant)
        can_be_class = is_own_class or "::" in self.variant or criterion.gene == FAMILY_BY_GENE.get(self.gene, "")
        return self == criterion or can_be_class and criterion in list_matched_criteria(self)

    def implies(self, criterion: "Biomarker") -> bool:
        return self.matches(criterion) or self.is_within_region(criterion)

    def is_within_region(self, region: "Biomarker") -> bool:
        if self.gene != region.gene or is_canonical_substitution(region.variant):
            return False
        change, (exon, suffix) = parse_protein_change(self.variant), region.cut_any_exon()
        if denied := region.cut_complement():
            return change is not None and not self.implies(denied) and not denied.implies(self)
        if exon and not suffix:
            return self.cut_any_exon()[0] == exon or change is not None and exon in list_exons("rule_exon_ranges", self.gene, change.start)
        return change is not None and change.kind == "substitution" and change.format_codon() == region.variant

    def is_denied_by(self, findings: Iterable["Biomarker"]) -> bool:
        """Return whether a complement excludes it, as KRAS:nong12c does KRAS:G12C."""
        return any(self.implies(denied) for finding in findings if (denied := finding.cut_complement()))

    def overlaps(self, genes: Iterable[str]) -> bool:
        """Return whether its gene is one of genes, or the family or a member of one."""
        return any(gene in (self.gene, FAMILY_BY_GENE.get(self.gene)) or FAMILY_BY_GENE.get(gene) == self.gene for gene in genes)

    def alters(self, genes: Iterable[str]) -> bool:
        return self.is_alteration and self.overlaps(genes)

    def list_members(self) -> list["Biomarker"]:
        """Return the finding for each member of its gene family, or else the finding alone."""
        family = TABLES["gene_families"].get(self.gene)
        return [Biomarker(gene, self.variant) for gene in family["Members"]] if family else [self]


def split_biomarker(text: str) -> Biomarker:
    gene, _, variant = text.partition(":")
    return Biomarker(gene, variant)


def list_exons(table_name: str, gene: str, codon: int) -> list[int]:
    return [listed["Exon"] for listed in TABLES[table_name].get(gene, []) if listed["First"] <= codon <= listed["Last"]]


def list_change_classes(gene: str, change: ProteinChange) -> list[str]:
    if change.kind == "splice" and gene == "MET" and 963 <= change.start <= 1028:
        return ["exon14skip"]
    if change.kind == "splice" and gene == "KIT" and change.start == 550:
        return ["exon11"]
    if change.kind in ("frameshift", "splice") or "*" in change.sequence and change.first != "*":
        return ["truncating"]
    is_substitution, added_count = change.kind == "substitution", change.count_added_residues()
    can_mean_exon = change.first == "E" and change.start <= 30 and not gene.startswith("AKT")
    has_codon = is_substitution and gene in TABLES["oncogenes"] and change.first != "*" and change.start >= MIN_CODON_POSITION and not can_mean_exon
    exon = [*list_exons("exon_ranges", gene, change.start), *list_exons("exon_ranges", gene, change.end), 0][0]
    conditions = {
        change.format_codon(): has_codon,
        "exon14skip": gene == "MET" and is_substitution and change.format_codon() == "D1010" and change.sequence in ("H", "N", "Y"),
        "tkd": gene == "FLT3" and change.start in (835, 836),
        "itd": gene == "FLT3" and 572 <= change.start <= 630 and added_count > 0,
        "exon19del": gene == "EGFR" and exon == 19 and added_count < 0,
        "exon20ins": gene in ("EGFR", "ERBB2") and exon == 20 and added_count > 0,
        f"exon{exon}": exon != 0,
    }
    return [name for name, is_met in conditions.items() if is_met]


def list_classes(finding: Biomarker) -> list[str]:
    """Return the broader variants that finding belongs to, from narrow to wide."""
    gene, variant = finding
    if "::" in variant:
        return ["fusion"]
    if finding == ("ERBB2", "amp") or variant == "high" and gene in ("CD274", "CLDN18", "FOLR1", "MET"):
        return ["positive"]
    if finding == ("ERBB2", "low") or variant == "wildtype" and gene in TABLES["genotyped_genes"]:
        return ["negative"]
    if variant == "negative" and gene in TABLES["genotyped_genes"]:
        return ["wildtype"]
    change, (exon, suffix) = parse_protein_change(variant), finding.cut_exon()
    classes = list_change_classes(gene, change) if change else [f"exon{exon}"] if suffix else []
    is_mutation = change is not None or variant.startswith("exon") or variant in ("truncating", "tkd")
    return [*classes, "mutation"] if is_mutation and gene in TABLES["mutation_class_genes"] else classes


@cache
def list_matched_criteria(finding: Biomarker) -> list[Biomarker]:
    """Return finding, its classes, its gene, and then the criteria of its fusion partner and its gene family."""
    if finding.gene == DEFERRED_GENE:
        return []
    criteria = [finding, *(Biomarker(finding.gene, name) for name in list_classes(finding))]
    if finding.is_expression_only or not finding.is_alteration:
        return criteria
    if finding.variant and finding.gene not in ("MSI", "HRD"):
        criteria.append(Biomarker(finding.gene))
    first, separator, second = finding.variant.partition("::")
    if separator:
        partner = second if first == finding.gene else first
        criteria += [Biomarker(partner, "fusion"), Biomarker(partner)]
    families = (Biomarker(FAMILY_BY_GENE[gene], variant) for gene, variant in criteria if gene in FAMILY_BY_GENE)
    return [*criteria, *(family for family in families if family.variant in TABLES["gene_families"][family.gene]["Variants"])]


def find_matchable_criterion(finding: Biomarker) -> Biomarker:
    """Return finding, or its narrowest class if it is a region that no protein change matches."""
    (gene, variant), (exon, suffix) = finding, finding.cut_exon()
    is_listed_exon = exon != 0 and (not suffix or finding == ("EGFR", "exon19del") or variant == "exon20ins")
    if is_listed_exon or finding in (("MET", "exon14skip"), ("FLT3", "tkd")):
        return finding
    is_region = finding.is_codon and gene not in TABLES["oncogenes"] or variant.startswith(("exon", "non")) or variant == "tkd"
    return list_matched_criteria(finding)[1] if is_region else finding


def list_decisive_findings(findings: list[Biomarker]) -> list[Biomarker]:
    """Return findings without repetitions, and without those that a more specific one implies."""
    def is_implied(finding: Biomarker, other: Biomarker) -> bool:
        is_mutation = finding == (other.gene, "") and other.gene not in TABLES["mutation_class_genes"]
        return other.matches(finding) and not finding.matches(other) and not (is_mutation and other.variant in ("amp", "gain", "loh", "loss"))

    specific: list[Biomarker] = []
    for finding in findings:
        if not any(is_implied(finding, other) for other in findings) and not any(finding.matches(other) and other.matches(finding) for other in specific):
            specific.append(finding)
    return [finding for finding in specific if not any(other != finding and other.is_within_region(finding) for other in specific)]


def list_genes(findings: Iterable[Biomarker]) -> list[str]:
    return list_unique(finding.gene for finding in findings)


def is_stated_normal(findings: Iterable[Biomarker], gene: str) -> bool:
    """Low PD-L1 expression is still expression."""
    return any(finding.gene == gene and not finding.is_alteration and finding != ("CD274", "low") for finding in findings)
