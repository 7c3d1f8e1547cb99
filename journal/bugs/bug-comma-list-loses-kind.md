# A comma list's kind reached only its last gene

Found by the second `notation` tester, a model. `EGFR, MET co-amplification` gave any alteration of EGFR, and ranked EGFR inhibitors from courses with L858R.

`shareSuffix` shared nothing after a comma, because a gene alone is true under either reading. It is also broader, and matches other courses.

Now a colon, a plural verb or "co-" shares the kind. Without one, the list is refused if every gene can have the kind.
If one cannot (`TP53, MET amplification`), or the last item is canonical (`KRAS,MET:amp`), the list has genes alone and is read as before. So `TP53, EGFR, MET amplification` is still any alteration of EGFR.

The cost is the refusal of lists such as `KRAS, MET amplification`. The distinct findings cells of the test data sets are read as before.

Test: "The kind of alteration after a comma list" in `testdata/findings.txt` (`TestParseFindingsReadsTheCorpus`).
