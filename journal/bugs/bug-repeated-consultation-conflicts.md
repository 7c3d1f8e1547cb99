# A repeated consultation of the previous release stayed incomplete

**Found by** a model tester, in 9 of 218 generated consultations. The other endpoints got 409 after the upgrade if a prior therapy, such as `EGFR TKI`, had gained a canonical name.

**Cause.** The exact query is recognized by the digest of its written form. Its further queries are derived from the new canonical form, and had to equal the saved one.

**Fix.** A further query of method 4 is compared as the exact one is, and as a read of the consultation does: with `CanBeRecordedAs`.

**Test.** `TestRepeatCompletesAConsultationWhosePriorTherapyHasGainedAName`.
