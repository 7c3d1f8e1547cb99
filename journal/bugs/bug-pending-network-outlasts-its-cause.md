# A node stayed unready although it had the same network file as its peers

**Found by** a model tester, after [the fix that keeps an outdated node unready](bug-outdated-node-serves-again.md).

| how it showed | cause | fix | test |
|---|---|---|---|
| A coordinator's directory was briefly read-only while `authority_address` named a silent port. It still gave 503 25 s after the repair | The disk's error came first, so the node took a file that every node refuses for the current one | The node probes the address before it uses the disk | `TestDiskFaultDoesNotHideARefusedAuthorityAddress` |
| A coordinator that started with the pending file was unready for 20 s while the authority hung. Now it takes 0.2 s | It compared the file with the marker only after its requests to the authority | It compares them first | `TestNodeThatStartsWithThePendingFileDoesNotWaitForTheAuthority` |
