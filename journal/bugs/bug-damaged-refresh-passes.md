# Two kinds of damaged refresh were accepted

The measurements in refresh-plausibility.md showed the first, and a model tester the second. One of 85 TCGA sites could invert its responses without a
confirmation, and an export that marked every living patient as dead (60 of 400) was accepted.

**Cause.** Responses and landmark outcomes were one column, so the few patients with a response were a small share of it. Only lost values were
counted, and a new death mostly adds one.

**Fix.** Responses are a column of their own; all 85 inversions are now held, as are all 105 losses of biomarkers that change at least 3 patients. New
deaths within 12 months need `--confirm-changes` from 10% of the patients, plus 2, if they outnumber new survivors tenfold. A first linkage with a
death registry can therefore need the flag.

An export in which every TCGA patient is dead within 12 months is held at 108 of 111 sites. The other three have 4 or 5 patients, which is within the tolerance of one value.

**Test.** `TestInvertedResponsesOfFewPatientsAreHeld` and `TestDeathsWithoutNewSurvivorsAreHeld`.
