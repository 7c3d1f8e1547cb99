# Restores and rollbacks across a change of the store's members

Found by the `recovery` tester, a model. With disks from before `set-members`, a restore waited for a removed node for good, or a rollback suspended nothing although two disks knew of later writes. After such a restore, one lost disk stopped the store, and the advice of `/readyz` then lost an answer. `store init` was refused while a fourth node was listed.

A node refused every connection from a node outside its membership, so neither side could learn of the other. An empty node took the members from any pull and passed them on, without the history that they belonged to.

- A recovering node asks the configured nodes that it does not list, and adopts later members together with their history.
- A restored node does not wait for a member that the network file no longer has.
- A former member that returns too late learns that its disk is foreign, and quarantines it. The store reports the loss unless it has done so.
- A disk without records takes members only from replies to its own pulls, and nobody takes them from it.
- `store init` accepts further listed nodes in a network that has had a store. The messages advise renaming a directory, never emptying it.

A cold start now takes 1 s longer while a listed store node is not a member, and up to 6 s if that node is down. A first version made every empty node wait for all peers before it copied from one that does not vote. That held up ordinary refills, so it applies only after a change of the members.

In the same code, `--recover-without` ignored the disk of a named node that had returned. It now counts once it has answered.

The tests are in `internal/store/restore_test.go`.
