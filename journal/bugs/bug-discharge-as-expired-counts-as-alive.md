# A death that only an Encounter recorded counted as survival

- **Found by** a model tester.
- **How it showed.** Five patients had the discharge disposition `exp`, and no death in their Patient. `alive_12m` had 45 successes in 55 courses, in place of 40 in 60.
- **Cause.** An Encounter gave only a last contact.
- **Fix.** A finished Encounter with that code is a death, on the day of its end. It stays undated if no Patient has a date of death,
  because the deaths in hospital alone would end the withholding of `alive_12m`. Leaving it always undated was tried first, and gave 40 in 50.
- **Test.** `TestDischargeAsExpiredIsADeath`.
- **Cost.** None was measured.
