# The cohort's index

## Problem

Every query goes to 400 sites, and the capacity target leaves 16 µs of CPU per site exchange for everything. A site
caches replies, but a burst starts cold and 5% of profiles are new, so an uncached packet must cost a few microseconds.
The floor is a few cache misses: two hash lookups, one list, and the matching rows.

## Options

| option | finding |
|---|---|
| One bitmap per attribute, intersected per query | Not built. Counting once per patient and therapy needs the rows anyway, and cancer type with a common gene intersects two large sets to get a small one. |
| Rows sorted by cancer type, so that a type is a range | Not built. A patient with two cancer types is then in two places, and the once-per-therapy rule needs a sort per query. |
| Every packet precomputed | Not built. It grows with the square of the biomarkers per patient, and the audit by patient still needs the rows. |
| **A posting list per cancer type and criterion, in patient order** | Built first. Stage and line are in the posting, ancestors with equal rows share a list, and the rules reduce to skipping a row equal to its predecessor in patient and therapy. |
| **The same, with precomputed counts from 32 courses up** | Chosen. The guard visits every profile anyway. |

Uncached packet at a site of 200,000 patients, on synthetic traffic:

| | common | rare | first-seen | file | live heap |
|---|---|---|---|---|---|
| posting lists only | 465 µs | 54 µs | 6.6 µs | 12.6 MB | 26 MB |
| with precomputed counts (51,512 profiles) | 0.6 µs | 1.3 µs | 1.8 µs | 15.0 MB | 28 MB |

I had guessed 3 ns per row for the lists, and that the reply cache would make broad profiles irrelevant. At 465 µs, a cold
common profile cost about 40 ms of CPU over a network of 17 million patients. Build time did not change measurably (2.44 s
before, 2.42 s after, with preallocated row slices in the same change).

The lists are rebuilt on open, not stored. That keeps the file small and free of layout details, and the whole open takes
0.29 s at 200,000 patients. Everything large is a slice of integers or a map of integers, which the collector does not scan.

## What real data showed

- TCGA lists genes without a variant (`NOTCH3:`), which my reader refused. They are now an unspecified alteration.
- It also has two spellings that the protein parser lacked: `ELREA746del` and `3741_3741Q>QQ`.
- The reference count for `DIFG` with `IDH1:R132H` is 4 of 49, and the index gave 4 of 51. Two of the patients are coded
  `GB`, a descendant of `DIFG` in OncoTree. A separate Python count gives 49 without descendants and 51 with them.
