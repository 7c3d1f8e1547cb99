# A depot injection made each renewal of another drug a next line

- **Found by** a model tester.
- **How it showed.** Ribociclib with refills, beside goserelin every 91 days, had 0 of 40 successes for `no_next_treatment_6m` in place of 40.
- **Cause.** The OMOP query let each dose after over 90 days resume its drug, which ends the refills of all others.
- **Fix.** A GnRH analog lasts 182 days, as in the importer. The query knows it by its name. ATC L02 was tried first, but also holds tablets.
- **Not changed.** If two prescriptions with refills alternate (A, B, A, B), B is one period. Staggered renewals of a combination look the same.
- **Test.** Patient 5 of `TestOMOPQueryReadsRefillsAndValues`, which needs PostgreSQL.
- **Cost.** None was measured.
