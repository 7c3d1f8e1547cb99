# `proximal`, `previously treated` and `EGFR TKI-resistant` reached no rule

A model tester found it: each was accepted, and the answer suggested what its synonym bars.

**Cause.** The grammar's 694 terms and the rules' qualifiers were separate lists, and no qualifier made a patient pretreated.

**Fix.** Rules name facts, which list their terms. Every other term is declared neutral in a file. Going through them gave further rules, as for localized and castration-sensitive tumors.
A first version read `treated` as pretreated, until a probe showed that it also comes from "treated brain metastases".

**Test.** `TestEveryTermIsReadOrDeclaredNeutral`, `TestStatementsReachTheRules`.

**Cost.** None measured.
