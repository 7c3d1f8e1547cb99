# Two histories left two values for one key

**Found by** a model tester.

**How it showed.** After a rollback and the return of a current node, ids alternated between two answers for good. With two versions 1 of a token entry, ordinary restarts suspended the API again and again. After `--recover-without` on an old disk, nothing was suspended at all.

**Cause.** No copy replaced a chosen value or an equal directory version. The flag recorded no presumption.

**Fix.** Copies follow one total order, and the losing answer is kept for `store displaced`. A directory entry's ballot includes its checksum. The flag records presumptions, without a spare disk.

**Test.** `TestSimulationWithForks` and `TestSimulationFindsDefectsWithForks`; `TestDisplacedAnswerIsPrintedOnce`.

**Cost.** A failed save that reached a node leaves its answer under `displaced/`. A node fetches a record that it holds as chosen again if a peer has it at a higher ballot.
