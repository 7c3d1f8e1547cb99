# Duplicate sites

**Problem.** Three sites imported one warehouse of 2,412 patients. A profile with 12 patients got three packets, about 20
patients per therapy instead of 6, and a `clear` leader. Copies can have their own ids, order and omissions, and nothing about a
single patient may leave a site.

## Options

Only the last option was built. The others were rejected by reasoning, not by measurement.

| option | verdict |
|---|---|
| hash of the export | misses other ids and any small difference |
| MinHash of patient records | each value is the hash of one patient's record |
| equal packets in one answer | small packets are often equal by chance, and near copies differ |
| SimHash of record counts | large independent sites have proportional counts, so their cosine tends to 1 |
| SimHash of the records that occur once | a coarse export has none |
| **SimHash of (record, bucket of 2√count)** | chosen |

Twice the square root of a Poisson count has a standard deviation near 1 at any mean. With buckets 1.2 wide, independent sites
therefore share under about 45% of their features, however common the records are. Under 200 distinct records the buckets narrow, because a few
features can agree by chance; such coarse exports match only as nearly exact copies. A record has genes but no variants, so that
evidence from two releases compares equal. The sketch has 512 bits, and sites within 128 bits are duplicates.

## Result

400 synthetic sites of 2,000 to 200,000 patients. Copies are one monthly refresh apart and have different ids.

    go test ./internal/site/refresh -run PlantedDuplicates -v -sites 400 -max-cases 200000

| pairs | count | distance in bits | grouped |
|---|---|---|---|
| independent sites | 79,800 | 198 to 304 | 0 |
| copies | 400 | 17 to 46 | 400 |
| copies that each omit 5% | 400 | 43 to 89 | 400 |
| copies that each omit 10% | 400 | 60 to 111 | 400 |

A sketch of 200,000 patients takes 0.4 s on one core.

[bug-duplicate-sketch.md](bugs/bug-duplicate-sketch.md) adds an extension for common records, and [bug-duplicate-hides-holder.md](bugs/bug-duplicate-hides-holder.md) says which site counts.

## Copies under different releases

A release can read the drugs, lines or responses of an export differently, and both sketches cover those. The attempt was a third sketch of only each patient's cancer type, stage and findings, in a temporary test on synthetic sites of at least 1,000 patients.

| pairs | should be marked | marked by the full sketch | marked by the third |
|---|---|---|---|
| 16 copies whose lines are all one higher, with and without findings, and with 0 or 5% of the patients dropped | all | 0 | 16 |
| 120 pairs of independent sites | none | 0 | 0 |
| 57 independent registries of one cancer type without findings | none | 0 | 0 |
| 22 pairs in which one hospital gave each patient's first course, and the other the later ones | none | 0 | **22** |

I had expected the coarse registries to fail. The last row does, and it is how the manual tells hospitals to export shared patients. A false mark lasts, and hides a hospital's courses at full coverage, whereas the double count ends with the second import.

No sketch separates the first row from the last. Courses of the same patients with line 1 at one site and line 2 at the other are a valid input of either kind, and sites share no id or date.
Comparing only sites whose imports are of different releases would confine the false marks to the upgrade, but trades one wrong answer for another there. `TestFaultModelSameExportWithOtherLinesIsNoDuplicate` has that pair.

## Limits

- A site that holds a small part of another's warehouse is not found.
- Coordinators lack the key. They learn only how similar two sketches are.
- Someone with both the sites' key and a sketch can test for a known record. By calculation the signal is √(1024/πD) standard
  deviations for D distinct records: 0.6 at 1,000. Two versions that differ in one patient differ in about 5 bits at that size, and those
  bits follow that patient's record. The same key already opens the coverage table, which reveals more.
