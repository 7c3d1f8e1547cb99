# A node that a thief had admitted got a token under the new root

**Found by** the author of the authority's recovery, a model, who left it open. The authority records any valid certificate that its registry lacks, because a
restored registry lacks real ones. So a stolen root key could add a site or readmit a revoked node, and `replace-root` then invited it.

A stolen *node* key cannot do this. It signs nothing, its renewals keep the enrolment id that a revocation covers, and nodes keep their revocations when the authority loses them.

**Fix.** A recovered member that the operator's own records do not admit is marked unconfirmed. `replace-root` gives it no token and names it. `network invite` confirms it.
Until the root is replaced, no check can help: every node accepts what that key signs.

**Cost.** A real site that enrolled after the authority's backup needs one `network invite` at a later replacement of the root.

**Not changed.** API clients still learn of no revoked coordinator:
Go's TLS client and browsers fetch no list from a private root.

**Test.** `TestForgedEnrolmentGetsNoTokenUnderTheNewRoot`.
