# A paused site published a later import

**Found by** a model tester. A withdrawal's reconciliation waited for a running import, so a pause was confirmed by its marker. That reconciliation then published the import under the mode that it had read before.

**Fix.** It saves a pending pause after the rebuild, and reads the mode then. A pause also ends an upload between two parts, and prevents the registration of a catalog.

**Test.** `TestPendingPauseStopsAPublication`.
