# The Python verifier could reject a right answer with noisy packets

`tools/verify_answer.py` found it, on the generated answer `v5-0944`: it expected `missing_could_change_top`, which the answer lacked.

**Cause.** A noisy packet adds terms for the `used` therapies only. `oncopool` adds them once, and a refit copies those sums. The Python verifier added them at each fit,
so a challenger that only the completion makes `used` also gained its noise. Method 4 had the same code, but none of its 1,000 generated answers depends on it.

**Fix.** `Sums` adds the terms once. The section Refit of `method-4-missing-sites.md` now says so. No answer changes.

**Test.** `tools/check-exactness.sh`, with that answer.

**Cost.** None.
