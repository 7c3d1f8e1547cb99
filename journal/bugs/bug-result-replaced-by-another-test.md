# A result was replaced by another test, or not by its correction

Found by the `imports` tester, a model. A PD-L1 CPS issued a second after the TPS replaced it, and a HER2 stain replaced the overall status, also in CDS Hooks. A variant that was corrected to another stayed. "T790M not detected" in a protein change, and "including T790M" in a test's name, became findings.

**Cause.** All stains of a gene were one test, each variant was a test of its own, and changes were extracted without their words.

**Fix.** A later issue replaces only the same test, from an hour on. A correction replaces the call of a gene's test, or a variant in its codon; otherwise both stay with a note, and CDS Hooks requests a review. Each change is read with its words. A number under a local code now withdraws an earlier marker too. In a case file, a marker that is both positive and negative is unknown. More charts get a review card. The time cost was not measured.

**Tests.** TestOnlyAVersionOfTheSameTestReplacesAResult, TestEachStatedChangeAndOnlyThatIsAFinding.
