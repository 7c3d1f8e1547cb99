# A consultation that lost a race spent budget on a broader step

**Found by** reading the [overlap of a step with the previous save](../narrow-profiles.md#a-step-beside-the-previous-save).

**Cause.** The next step started from a proposed answer. If that lacked a site, another coordinator could win the id with an answer that needed no step.

**Fix.** Only a proposal without unsent evidence is passed on. Any other gather of the same evidence versions has at most its packets, and so cannot have more patients.

**Cost.** One round trip to the store, about 45 ms, after each step with an unheard or withholding holder. The rare profiles that take the most steps seldom have one.

**Test.** `TestLoserOfARaceAsksNoBroaderQuery`.
