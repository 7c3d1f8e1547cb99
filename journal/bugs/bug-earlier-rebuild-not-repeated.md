# A site backup did not repeat a rebuild of the earlier release

A fixer, a model, found it by reading its own fixes, and it was then reproduced with both releases. A site took a backup, the earlier release rebuilt its evidence, and after the upgrade the
restored site stayed at 503. It took a KIT change at an exon's boundary, or an item such as `ZQX1 negative in plasma` that was deferred until the network added its gene.
With a renamed cancer code it started, since the version's name does not cover a code's ancestors, which the two releases resolve differently.

**Cause.** A restore [repeats the logged rebuilds](../rebuild-log.md), and the corrected grammar, exon classes, cancer codes and therapy names give another result.

**Fix.** The log records the evidence format of the release that made a rebuild, and one without it is repeated by the rules of format 3. Trying those rules only after a mismatch would have missed the renamed code.

| option for findings | outcome |
|---|---|
| the corrected grammar, with exceptions for stored spellings and exons | Built first. A deferred item is stored as text, and that grammar gives other criteria for 439 of the 2,632 texts of the test corpora. |
| search for readings that give the version's name | Not built. It is exponential in the number of items, and each trial is a rebuild. |
| accept another result, without the patients of such items | Not built. They are all the holders of the added gene. |
| a frozen copy of the earlier grammar, `profile/format3` | Kept. It agrees with that release on all 2,632 texts, both as deferred items and as stored findings. |

**Cost.** One optional field, and 3,300 lines that resemble the current grammar and stay while format 3 is read. Sharing the unchanged functions would let the next correction break a restore again.

**Tests.** `TestRebuildAsFormat3RepeatsThatRelease`, `TestRebuildAsFormat3ReadsADeferredItemAsThatRelease` and `TestFormat3FindingsKeepTheirCriteria` compare with values that the earlier release computed.
Also `TestRebuildIsRepeatedByTheRulesOfItsRelease`.
