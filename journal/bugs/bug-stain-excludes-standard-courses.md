# A stain excluded standard courses

The `corpus` tester, a model, found it. With `KRAS wild-type; EGFR IHC 3+` in the colon cancer cases, a query for `KRAS wild-type` counted no cetuximab course, and a worse therapy led.

**Cause.** A stain no longer matched its gene, but the build still took it for an altered target, whose courses count only for a profile that names the target.

**Fix.** A finding that is only an expression alters no target. A repeated rebuild of evidence format 3 keeps the earlier rule. The rows keep their fingerprints, so no patient counts as corrected.

**Test.** `TestStainDoesNotExcludeATargetedCourse`.
