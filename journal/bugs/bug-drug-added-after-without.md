# A drug after "without X plus" was dropped

The corpus tester, a model, found that `FOLFOX without leucovorin plus bevacizumab` counted for no anti-VEGF therapy, without a note.

**Cause.** The fix that removes an absent item took everything after "without" for it.

**Fix.** The item ends at "plus", "with" or `+`, and the rest is added. In "without bolus and bevacizumab" the drug can be absent or added, so the cell is reported and counts for no therapy.

The next corpus tester, a model, found that this counted pertuzumab in `docetaxel (without trastuzumab plus pertuzumab)`.
After an absent anticancer drug or chemotherapy, a further drug is now ambiguous too, unless a parenthesis closes before it.

A third found that a comma ended the check: `docetaxel without trastuzumab, pertuzumab` counted for pertuzumab. The same held for `no`, `declined` and `planned`.
A denied drug with another drug on the open side of its denial now makes the cell ambiguous, whatever the separator.
An omitted bolus, day or cycle denies no drug.

The `imports` tester, a model, found that `carboplatin + pemetrexed (G-CSF not given)` then counted for no therapy: the denial's subject extended over the opening parenthesis.
A denial now stays inside its parentheses if they name another known treatment. The item with the remark is still reported as an unknown drug.

`trastuzumab + pertuzumab doses not given` counted trastuzumab, because every "doses" was taken for a part of a course. It now denies the drug, unless a count, a schedule or an earlier item with that drug limits it.
The singular, `dose not given`, is still one dose.
The `imports` fixer, a model, found that `FOLFOX; oxaliplatin omitted`, `FOLFOX, no oxaliplatin` and `FOLFOX, not given` counted for platinum, because no denial was compared with the drugs before it. They are ambiguous now.
A first version of that rule also refused 10 of 265 trial cells that are definite, such as `capecitabine; CAPOX declined` and `FOLFOX + G-CSF (not given)`, so the subject must be one anticancer drug, or the whole clause.

The `imports` tester, a model, found five more cells that counted a drug that was not given. In `carboplatin + paclitaxel; bevacizumab + olaparib (maintenance not started)`, the denial stayed in its parentheses,
although it can describe the whole second clause. `FOLFOX -oxaliplatin`, `FOLFOX; oxaliplatin omitted due to neuropathy`, `FOLFOX x12, declined` and `pembrolizumab 0 mg` matched no denial.
All are ambiguous now, and count for no therapy. Of the tester's 141 cells, 13 changed, all of these kinds.
The tester then found `pembrolizumab IV 0 mg`, `pembrolizumab 0.0 mg`, `pembrolizumab (Keytruda) 0 mg` and `FOLFOX -oxaliplatin x6`: the patterns allowed no route, decimals, brand or count. These and `FOLFOX; cancelled` count for no therapy too.

**Open.** `FOLFOX + Mvasi; Avastin not given` counts for nothing, with a note (`TestKnownIssueDeniedBrandDropsItsBiosimilar`). No fix was tried: the dictionary resolves both brands to one drug, and a rule on spellings would count `pembrolizumab; Keytruda not given`.
`FOLFOX x12; oxaliplatin omitted due to neuropathy` loses its fluorouracil too, with a note (`TestKnownIssueOmittedDrugDropsItsWholeRegimen`).
A denial in unlisted words, such as `FOLFOX; rescinded`, is reported as an unknown drug, and the regimen counts (`TestKnownIssueUnlistedDenialCountsItsRegimen`). The list was not extended further, since each extension refused definite cells.

**Test.** `TestRemarkInRegimenCountsNoAbsentDrug`, `TestOmittedBolusOrDayKeepsTheOtherDrugs`.
