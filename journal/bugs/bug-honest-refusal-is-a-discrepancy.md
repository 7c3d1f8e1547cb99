# An attestation blamed an honest coordinator

**Found by** model testers. A site refused one request of a query id and sent its packet for another: after a colleague had paid, for a colleague who repeated the id, or around an import or the end of a pause. The statement had only the packet.

**Fix.** From network version 5 the log has each refusal for a requester or the budget, and each change of the version, mode or definition. The statement lists those times, and the export omits them.
Repeating a refusal from memory would not cover a packet that came first, and accepting every refusal would hide a hidden packet.
The first version of this fix also logged a site's start, so a packet that a coordinator hid within 5 s of it passed as `sent, not included`. The broken build `hidden-packet` showed that. The site now logs its stop instead.

**Tests.** `TestStatementHasTheRefusalsOfItsQuery`, `TestVerdicts`. **Cost:** 17 bytes and one buffered write for each such refusal.
