# The first build after the upgrade charges packets with a stained patient again

The `site` tester, a model, found it. It is open. With `CD117 positive` in the export, the first import or rebuild after the upgrade gives the packet for `GIST` a new id with the same counts, and charges it again.

**Cause.** A stain no longer matches its gene, so its row leaves the packets for that gene. The build changes the row's fingerprint, and the guard treats the patient as corrected. A row has one fingerprint for all profiles, so the other packets change too.

**Considered, and not built.** Keeping the fingerprint would keep the row's generation. The guard assumes that dropping later generations from a match gives an earlier match, which is false once an old row meets other criteria.
A packet for the gene could then differ from a sent one by one patient, which is worse than the charge. A fix needs a row identity that depends on the profile's criteria, in the guard's stored sums too.

**Test.** `TestKnownIssueStainChangesPacketsWithoutItsGene`.
