# A drug after "without X plus" was dropped

The corpus tester, a model, found that `FOLFOX without leucovorin plus bevacizumab` counted for no anti-VEGF therapy, without a note.

**Cause.** The fix that removes an absent item took everything after "without" for it.

**Fix.** The item ends at "plus", "with" or `+`, and the rest is added. In "without bolus and bevacizumab" the drug can be absent or added, so the cell is reported and counts for no therapy.

The next corpus tester, a model, found that this counted pertuzumab in `docetaxel (without trastuzumab plus pertuzumab)`.
After an absent anticancer drug or chemotherapy, a further drug is now ambiguous too, unless a parenthesis closes before it.

A third found that a comma ended the check: `docetaxel without trastuzumab, pertuzumab` counted for pertuzumab. The same held for `no`, `declined` and `planned`.
A denied drug with another drug on the open side of its denial now makes the cell ambiguous, whatever the separator.
An omitted bolus, day or cycle denies no drug.

**Open.** `trastuzumab + pertuzumab doses not given` counts trastuzumab, because omitted doses usually are a part of a course (`TestKnownIssueDeniedDosesCountTheirPartner`).

**Test.** `TestRemarkInRegimenCountsNoAbsentDrug`, `TestOmittedBolusOrDayKeepsTheOtherDrugs`.
