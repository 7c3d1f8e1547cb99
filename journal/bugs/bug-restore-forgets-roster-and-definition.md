# A restore dropped sites in silence and brought back a retired therapy

Found by the `store`, `operator` and `recovery` testers, all models. After "Restore the whole store", answers had coverage 1 without a site that had rejoined, or joined and been revoked, since the backups. A therapy that `network define` had retired led new answers. A refused `token resume` on a healthy network made every query escalate.

`token resume` added only enrolled sites without any register, did so before it checked for a suspension, and never compared the definition. The authority could not tell a revoked site from a removed one.

The command now checks first, and then treats everything in the restored roster as unconfirmed. The authority records why a site was revoked, so removals are repeated and revoked sites stay missing. A site that has left or never published reports that on its next connection, and the command waits for such reports. Every other site goes on the roster with an unknown bound. The command then proposes the authority's definition and keeps the API suspended until it is active.

Blocks and the revocations of file tokens depended on the operator's memory. The command now repeats those in `administration.log`.

It does not wait for 90% of the sites as `network define` does: after a restore an offline site has an unknown bound under either definition. Making the authority watch the store instead would have left a window with the old therapies.

The cost: `token resume` takes up to 6 s longer while a site is offline, plus a rebuild if the definition differs. A site that left for good without `network remove`, and no longer runs, counts as missing after a restore; the command names it.

The tests are in `internal/testbed/endtoend/restore_test.go`.
