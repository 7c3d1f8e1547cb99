# A changed id without a link defeated the guard, withdrawals and the audit export

The `site` testers, models, found these. Two packets differed by one patient, `site withdraw` exited with 0 and excluded nobody, an import counted a withdrawn patient, and `site audit --patient` omitted packets in silence.

## What the site's data decides

**Guard.** It renumbered only the packets of the replaced version, since superseded ones are stored as sums, and it forgot a removed record after one import. A version now keeps each possible id change and the hash of each removed record that was unique.
The guard also compares each new set under its patients' earlier indexes. Tests: `TestGuardFollowsAChangedIDToSupersededPackets`.

**Withdrawal.** The command failed only if it found a successor, so finding none counted as proof that the patient had left. It now exits with 1 for every id that had no course to exclude, unless an id that gained its record is withdrawn too.
Test: `TestWithdrawalOfAnIDWithoutCoursesIsNotConfirmed`.

**Import.** It looked for a withdrawn record only once that had left its id, and for half of it only in that import, because equal records are common. It now also stops at a copy, or at a later half with a term that nobody else has,
if the shared part is longer than every record that two other patients share. That threshold comes from the export itself. After a lost disk the store supplies only the number of withdrawn patients in the last export, and a lower number stops the import.
Their signatures stay out of the store, since they describe a patient. Tests: `TestImportStopsAtTheDistinctiveRecordOfAWithdrawnPatient`, `TestImportAfterALostDiskStopsIfAWithdrawnIDIsGone`.

**Audit export.** Listing the packets of a possible other id could be as wrong as omitting them, so the export has a `gap` for the patients of such a change. Test: `TestPatientAuditShowsAnUncertainIDChangeAsAGap`.

| cost, one run each on one core | before | after |
|---|---|---|
| needless stops in 471 imports of TCGA sites that grow by a tenth, with 5% withdrawn | 9 | 12 |
| the same in 12 monthly imports of 20,000 synthetic patients, with 1% withdrawn and half of those absent | 6 | 6 |
| patients in all packets after 12 such imports that each remove 1 id in 600 and replace another, with the whole history | 7,242,508 | 7,237,914 |
| the last of those builds | 2.5 s | 2.8 s |

The first version sorted each whole set for each alternative, and took 24 s.

## What no site can decide

Each pair of histories below gives byte-identical exports, and needs opposite results.

| exports | one history | the other |
|---|---|---|
| `old, LUAD, II`, then `new, LUAD, I` and `added` | A patient was restaged under a new id, and one arrived. The next packet differs by 1, and must not be sent. | One patient left and two arrived. The packet differs by 3, and is due. |
| withdrawn `old, COAD, IV` like six others, then also `new, COAD, IV` | The patient was registered twice, and the import must stop. | Another patient with the commonest record arrived. |

Assuming the first history each time would stop every import that adds a patient, and would end every packet from which a patient was ever removed. Only a link in the export separates them.
Tests: `TestKnownIssueGuardMissesAChangedID`, `TestKnownIssueWithdrawnPatientReturnsUnderANewID`.
