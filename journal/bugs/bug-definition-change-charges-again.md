# Changes of the definition charged again for unchanged packets

**Found by** model testers.

| trigger | cause | fix | test |
|---|---|---|---|
| A therapy is retired, and a patient of the packet had it in another line. | A missing row corrected the whole patient. | From network version 5, the rows of a retired therapy leave without a correction. The rebuild log records the rule. | `TestRetiredTherapyLeavesOtherPacketsPaid` |
| A cancer code is renamed, and the unchanged export is imported. It was also refused as changed. | Fingerprints and strata hashed the current code. | They hash the code of the first import, and the refresh compares current codes. | `TestRenamedCancerCodeLeavesPacketsPaid` |
| A revert follows two changes. | Only the direct parent could be restored. | Any ancestor since the last import and withdrawal can. | `TestRevertOverSeveralDefinitionsRestoresThePaidPackets` |
