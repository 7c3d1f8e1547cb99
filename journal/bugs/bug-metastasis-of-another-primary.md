# A metastasis of another primary counted for the chart's cancer

The `imports` tester, a model, found that after "Liver metastases from colorectal cancer", oxaliplatin counted for an earlier breast cancer.

**Cause.** Since metastases were recognized by more names, the primary in such a name was never compared with the chart's cancers.

**Fix.** The Condition is read as that primary with a metastasis, so it joins a related cancer or is a second one. The time cost was not measured.

**Test.** `TestMetastasisBelongsToThePrimaryThatItNames`.
