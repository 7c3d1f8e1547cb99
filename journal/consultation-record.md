# The record and the gather of a consultation

## The record

A record of methods 1 to 5 is small because a read computes the answer's text again. That makes every method a permanent part of the read path.
A record of method 6 stores the text that the method and the clinical rules produced, and renders only the lists of sites and packets.

| stored text | mean body |
|---|---|
| Zstandard | 2,976 bytes |
| Zstandard with a fixed dictionary of common text (chosen) | 2,018 bytes |

Text that depends only on the profile, such as the standings and notes, is a chunk, which the store keeps once. The packets of each stratum are a chunk
and a patch, so two consultations that share a stratum share its chunk, and a late site costs a patch.

The first design also stored the summary. It is parsed from the stored members instead, so the two cannot disagree.

## The entry's work

`BenchmarkConsultations` draws the benchmark's traffic by regimen, which has 8.07 strata on average. These are single runs on a loaded machine.

| sites | first version | with the saved answer spliced into the response |
|---|---|---|
| 400 | 10.3 ms | 7.0 ms |
| 2,000 | | 31.8 ms |

In the first version, rendering and hashing the packets document took about 30%, the decision 21%, parsing the replies 19%, and decoding and encoding
the answer for its response 18%. The digest of the packets document is the largest remaining part: it covers JSON that only an auditor ever requests.

## The gather

The strata of one site arrive in one reply. Two replies of a site can differ, after an import or a further request.
The gather chooses between them once, by the first stratum in which they differ, so that the result depends neither on their order nor on duplicates.

The review of withheld packets treats the strata with the findings as one profile, and the borrowed strata as another.
A review of each stratum would find the stratum of any line rare in every common profile, because only the smallest sites answer it, and would cause a second round trip.

## The bound of a missing site in any line

A site answers for any line only if it has no packet in the patient's lines. The first gather therefore counted a missing site with the larger of its two
possible replies. That is nearly always the bound for any line, which is several times what a heard site of the same size sends, so the coverage was too low.
The study had not shown it, because it gave a missing site the bound of the reply that it would really have sent.
On a running cluster, 15 of the 18 consultations that did not close at once had an open evidence coverage.

The study now calls the gather's function. `oncopool evaluate --studies consultation-closing --max-cases 10000 --queries 20000`, with 2% offline and 1% paused:

| the bound for any line counts | wait | suggestions or options | differ from all sites without the flag |
|---|---|---|---|
| always | 1.16% | 97.1% | 0 of 19,599 |
| if no line's bound exceeds 8 (chosen) | 0.66% | 97.3% | 0 of 19,649 |
| if every line's bound is 0 | 0.55% | 97.4% | 0 of 19,662 |

A positive bound does not prove a packet: a table that omits rare pairs of findings gives each of them a small bound. The last row would then ignore a site that
holds such a pair only in other lines. With the chosen row, that takes a false positive of the table (about 0.1% of the absent profiles, by its code's width),
a table that omits pairs of over 8 patients, or a catalog that is older than the site's evidence. The bounds of the patient's own lines hold in every case.

## A wrong guess in the attestation

A site's log shows that it sent a section by the rows of that section's releases. A section can have no release of its own, and the log then
shows it as sent whenever the totals were. A consultation requests no sections, so 5 of 8 honest sites were reported as `sent, not included`
on a synthetic cluster. A trial on other records had passed. For method 6 the packet without sections is now the expected one.
