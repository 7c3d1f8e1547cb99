# `status` kept `needs import` after the import

**Found by** the `manual` tester, a model, in 4 of 4 runs. `status --check` failed until the site reconnected.

**Cause.** The health message omits a false `NeedsImport`, and the relay decoded it into the previous value.

**Fix.** The relay clears the value first.

**Test.** `TestHealthMessageReplacesThePreviousOne`.
