# A second restore on an earlier clock suspended nothing

**Found by** a model tester, from another one's lead: random rollbacks had ended three times with an open API.

**How it showed.** The store was restored, and the operator resumed access. With the other nodes stopped, a bare majority then revoked a token and saved an answer.
That majority was restored from the same backups on a clock that was an hour behind, and the coordinators and the authority went back too. All nodes started together.
The API served, the revoked token worked, and the answer got 404.

| build | runs with an open API |
|---|---|
| fc7bf43e | 1 of 1 |
| before the fix | 2 of 2, with 3 and 5 nodes; 0 of 1 with a correct clock |
| now | 0 of 3 |

**Cause.** A restore raises `directory/restore` to its time. The surviving disk held a later time, and tokens that were resumed for it, so nothing was raised.
A restored disk also skipped the comparison of the high-water marks, which showed the loss. A clock that was ahead at the first restore has the same effect.

**Fix.** If the time does not exceed the merged version, the marks decide, as for any other rollback. It costs nothing on the query path, and changes no format.

**What the lead was not.** Its script called any open API "ended by itself" if the old disks had not served alone, also if they had started together with the survivor.
In five runs that began without the survivor, after a snapshot or a restore, the API was suspended once it had returned. A survivor's return ended no suspension in 38 random episodes either.

**Test.** `TestRestoreWithAnEarlierClockRaisesRestoreVersion`.
