# The guard forgot sent packets after a restore

Found by the `site` and `followup` testers, both models. In two sequences of restores, two packets differed by one patient. Both came from the import's pruning of packets that were never sent.

After a gap in the audit log, a replay from version n was taken as proof that the lost releases were of no later version. During a definition change, version n serves beside its rebuild n + 1.
A replay now proves that only for n + 2, unless n + 1 is an import.

Pruning is valid only if the replaced version makes no further first release, and only a hold in memory ensured that. A restore of the earlier backup made it release again, and a restore of the later one then published the pruned version.
The hold now names its version in the settings, and a process that serves the earlier version without a hold clears the name. A pruned version whose name is gone does not serve, and the next import builds on the published one.
A paused site refuses the hold, so that this needs a stop between the hold and the publication. Sealing the earlier version instead would have left no usable backup if the disk was lost in that interval.
The cost is one store write per import at a running site, before the hold begins.

Tests: `TestReplayOfAPairedVersionProvesNothingAboutTheOther`, `TestPrunedVersionDoesNotServeAfterItsParentHasAgain`.
