# Report notation and the demo's patients

## Problem

Ten model-written tumor-board cases were entered as reports write them, with only the README and its pages, on a 20-site
synthetic cluster. One got a ranking at the first attempt.

| case | before | after, on the demo |
|---|---|---|
| lung adenocarcinoma, `EGFR p.(Leu858Arg)`, IVB, 1L | egfr_inhibitor | the same |
| breast cancer, `HER2 3+` | error without a suggestion | her2_therapy |
| NSCLC, `PD-L1 high` | no patients, and a false warning that nothing targets CD274 | anti_pd1 |
| NSCLC, `EML4-ALK fusion` | error; its suggestion works | alk_inhibitor |
| colorectal cancer, `MSI-H` | no patients | anti_pd1 |
| triple-negative breast cancer | error without a suggestion | taxane, with endocrine excluded |
| LUAD with six alterations | escalation; the first broader profile relaxed KRAS and kept TP53 R273H | escalation; the first broader profile gives kras_inhibitor |
| melanoma, `BRAF c.1799T>A (p.V600E)`, after pembrolizumab | error without a suggestion | error that suggests anti_pd1, then braf_mek_inhibitor |
| prostate cancer, `BRAC2` | error that suggests BRCA2 | the same, then parp_inhibitor |
| cholangiocarcinoma, `FGFR2-BICC1 fusion` | error | platinum tied with anti_pd1, and a warning that nothing targets FGFR2 |

## Decisions

- **Accept a notation that has one meaning, and explain one that has two.** `HER2 2+` and PD-L1 scores stay errors.
  `mutant` stays one too: the gene alone also matches amplifications and fusions.
- **A bare fusion belongs to its driver.** Taking the 3' partner is wrong for FGFR2::BICC1, and the sites' catalogs cannot
  decide, because the canonical form must not depend on the data. A list of drivers decides; two drivers or none is an error.
- **PD-L1 is no target gene of anti_pd1.** That would have removed the false warning, but also the PD-L1-positive courses from
  every profile that does not state PD-L1. It is exempt from the warning instead, like MSI.
- **Test results are an option of the generator.** The default cohort has no ER, PD-L1, MSI or fusion partner, so no size of demo
  could answer those questions. Adding them to the default would change the data under every published measurement, so
  `--test-results` is off there and on in the demo.
- **A larger demo.** With 60,000 instead of 10,000 patients at the largest site, `demo --exit` takes 2.6 s (two runs) instead of 1.6 s
  (one run) on two cores. Two exact hotspots, such as KRAS G12C with TP53 R273H, still escalate (57 patients). That is the right answer, so
  the broader profiles now relax the biomarker without a therapy first, and the command line prints them.

## Found on the way

With PD-L1 patients in the demo, `NSCLC, PD-L1 high, stage IV` tied alk_inhibitor (37%, about 75 patients) with anti_pd1. The
generator gives it to ROS1-positive patients, whom the target-gene rule does not remove, and the method withholds an off-target therapy
only from the lead. The ranking is unchanged, and the warning `target_unconfirmed` now marks such a therapy.

`endocrine` asked for ER and PR in prostate and lung cancer, and an ER-negative finding removed it from a prostate ranking.

A separate script recounted the packets of these cases from the case files. No count was too high. The included
sites left out at most 0.6% of the matching patients, which the differencing guard allows, except for 4 of 68 in the rarest two-biomarker profile.
