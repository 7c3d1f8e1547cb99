# A site's packet was saved in another query's answer

**Found by** the `review` tester, a model.

**Symptom.** After an attach call had taken over 10 s on a connection that stayed open, 28 of 228 answers held the site's packet for another cancer type.

**Cause.** The site repeated the call, and the relay made a new stream for the same connection. Its request ids started at 1 again, and a reply names only that
id.

**Fix.** A connection keeps its stream, and so its numbering, however often it attaches. The other ids were read for the same mistake: those of calls and of an
entry's queries never restart on a connection, and a forwarded channel has its own id. The fix costs nothing.

**Test.** `TestRepeatedAttachKeepsTheRequestIDs` in `internal/coordinator/relay`.
