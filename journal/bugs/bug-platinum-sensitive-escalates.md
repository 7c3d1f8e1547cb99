# A platinum-sensitive tumor without a line escalated

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** `platinum-sensitive ovarian cancer` escalated because platinum with a taxane "may have failed". `platinum-resistant` did not.
- **Cause.** [The objection for `previously treated`](bug-previously-treated-gets-first-line.md) accepted only a failure as a history, and this qualifier names a treatment that has not failed.
- **Fix.** The objection excepts that qualifier.
- **Test.** The `platinum-sensitive` line of `TestStatementsReachTheRules`.
