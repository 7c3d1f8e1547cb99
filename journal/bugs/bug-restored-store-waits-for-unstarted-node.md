# A restored store waits for a listed node that never started

**Open.** A model tester listed a replacement `store-3` without starting it, emptied two of the three members, and ran `store init` on one of them.
The node with the old disk became ready. In 9 of 11 runs the store was not ready within 20 s; where the state was read, both emptied nodes reported that the disks may precede the membership of `store-3`. The preceding release passed 5 of 5.

**Cause.** Not traced. The wait is that of `listAwaitedNonMembers`, and it depends on timing. The message advises to start `store-3` or to pass `--recover-without store-3`; neither was tried. There is no test yet.
