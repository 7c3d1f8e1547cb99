# Ripretinib was named as the standard for PDGFRA D842V

- **Found by** a model tester, in the [fourth board trial](../fourth-board-trial.md). The judgment is model-labelled. The release names no drug in that answer.
- **How it showed.** An answer by drug class for an untreated GIST said "PDGFRA:D842V has a standard therapy, such as ripretinib". The standard is avapritinib.
- **Cause.** The warning names the first listed regimen that the rules allow for the finding, and they barred only imatinib and sunitinib.
- **Fix.** A negative predictor for ripretinib in untreated tumors with that variant. It can still follow avapritinib.
- **Test.** The `PDGFRA D842V` lines of `TestStatementsReachTheRules`.
