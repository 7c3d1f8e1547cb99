# An attestation opened a second copy of the evidence

A model tester ran `verify --attest` at a site of 100,000 patients. The serving process grew from 165 to over 550 MiB, and ended under a memory limit.

**Cause.** The site read the version that its log named from the file, also if it was serving that version.

**Fix.** It recomputes the packets from the served version, and opens any other one in a [worker](../site-workers.md). Three attestations now add 5 MiB, and take at most 0.02 CPU-seconds each.

**Test.** `TestAttestationOpensOnlyAnEarlierVersionAndOnlyInAWorker`.
