# Near copies with common records both counted, and coarse independent sites counted once

**Found by** the `answer` and `followup` testers, both models. Exports without biomarkers that shared 90 to 99.97% of their patients were both included.
Of 40 independent sites with 2 distinct records, 4 to 6 were marked `duplicate`.

**Cause.** The sketch hashes a bucket of each record's count. A tenth of a large count is several buckets, and under 200 distinct records one new record
changed the width of all. With 2 features, one count that agreed by chance reached the threshold.

**Fix.** A site whose records repeat adds an extension. It hashes a common record's share of its stratum, which a random omission does not move, at the
resolution of the sampling error. Its 32 sets of bucket boundaries average out the rounding. Each record weighs by its patients, up to 0.5% of the site: the `answers` tester, a model, showed that
8% of further patients with unique records outvoted the shared 92% when each record had one vote. The threshold tightens as the degrees of freedom fall, and a site with
under 4 distinct records has no sketch. The first 64 bytes keep their formula and decide whenever one site has no extension, so an old or offline site still matches.
An upgraded site adds its extension once the network's version is 3, without a new catalog.

A linear sketch of the counts would separate better, but the difference of two versions would give a holder of the key one patient's record.

**Cost.** 257 more bytes in such a site's registration. By calculation they double the signal for someone who holds both the key and the sketch, so
sites with mostly unique records send none. In simulation, copies that share 90% were missed in 0 of 1,440 pairs with 100 to 1,500 possible records,
13 of 720 with 48 (81 of 240 if each stratum has only 2), and 19 of 240 with 24. No independent pair of 56,640 matched. With 16 or fewer distinct
records they are not found: the counts of independent sites agree as well.

**Still open.** No sketch of the records can find those. Without ids, a site is its counts of each record. The χ² distance of two independent samples with k + 1 distinct records follows χ²(k), and that of
two copies that share 90% follows a tenth of it. With 8 records, a threshold that finds 99% of the copies (1.85) also joins 3% of the independent pairs of one population and size. With 4 records it joins 23%.
Either copies count twice or hospitals disappear, and the second is worse.

**Tests.** `TestKnownIssueNearCopyWithFewDistinctRecords` for what is left, `TestCommonRecordsAreDuplicatesOnlyIfShared`, `TestIndependentSitesWithFewDistinctRecordsAreNoDuplicates` and `TestSketchMatchesThatOfAnEarlierRelease`.
