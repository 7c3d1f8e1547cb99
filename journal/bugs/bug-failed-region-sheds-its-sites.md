# Open: queries get 503 when a region fails or returns together with its sites

**Found by** two `record` testers, both models. The latest record (2d07d2d) had 400 sites in 30 regions on 30 cores, 52,962 calls at 205 a second, and 18 faults, one at a time.
Healthy coordinators gave 486 responses of 503 to requests with the default timeout, and 34 responses took over 3 s. 41 calls failed at all three coordinators that they tried.

| fault | 503s |
|---|---|
| a region with its sites and a store node was cut off for 10 s | 379 |
| the same region was paused | 16 |
| a region with its sites was stopped or killed, or returned | 87 |
| the other 14 faults | 4 |

**Cause.** Not traced. Nearly all say that sites were shed or that their relays did not respond, so the coordinator refused where it could not be sure that the sites had had their time.
The cores were contended.

**Tried.** Pauses and kills in small clusters did not reproduce it in 4,909 queries, nor did about 340 timings in memory. There is therefore no fix and no test.
