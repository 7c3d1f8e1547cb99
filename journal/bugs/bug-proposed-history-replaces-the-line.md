# Third-line drugs were suggested for a patient in line 2 (open)

**Found by** a model tester, in question 8 of a [blind trial](../fifth-board-trial.md). The fourth release gives the same set.

**Cause.** A consultation matches the last prior therapy in place of the stated line, and packets with `after` do not say in which line a therapy was given. Therapies of one line then join the set, for the patients of their own line.

**No fix was built.**

| option, on paper | obstacle |
|---|---|
| Packets for `after` and the line together | The guard must then cover a further family of profiles, and every site must import again |
| Propose no `after` beside a stated line | It compares patients after different therapies, which `after` was added to prevent. The trade-off is not measured |
| Take the step `any_history` when the set has a therapy of one line | The exact answer is still shown first, with that set |

**Test.** `TestKnownIssueProposedHistoryReplacesTheStatedLine` shows the cause. `--line 2` without `--after` escalates for the trial's question.
