# Five withdrawals in a row failed an import or a backup

- **Found by** a model tester, whose script withdrew one patient at a time. A concurrent `site import` and `site backup` both exited with 1. Both had succeeded while [withdrawals waited for them](../command-locks.md).
- **Cause.** The command started again at most five times, whatever the reason.
- **Fix.** A changed head restarts it without a limit, since another change has then completed. The limit remains for a failure that only coincides with a change, which can recur.
- **Cost.** The command ends only after the series does.
- **Test.** `TestImportSucceedsAfterASeriesOfWithdrawals`.
