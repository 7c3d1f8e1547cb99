# A coordinator without the store accepted a revoked token on some routes

**Found by** the `clients` tester, a model. 11 s after its revocation a token read every site's name, state and budget level at a coordinator that was cut off.

**Cause.** Routes without evidence used the last registry at any age, so that they would work during an outage.

**Fix.** Every route needs a registry of the last 5 s.

**Cost.** During a longer outage of the store, `status` shows only the cause, and the page reads no report and completes no term. `/readyz` and the metrics still work.
Two tests required 200 there, and now require 503 with the cause.

**Test.** `TestLookupsAskNoSiteAndEndWithTheRevocationDelay`.
