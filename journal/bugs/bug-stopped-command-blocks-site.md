# Ctrl-Z on `site withdraw` blocked later withdrawals, and the site's next start

A model tester stopped a withdrawal during its rebuild, at a site with over 1 MiB of evidence. Later withdrawals hung unsaved, the patients stayed in packets, and a restarted site did not serve.
The bug came with [tasks in the command's process](../site-workers.md), and was in no release.

**Cause.** The site waited for the command's result without a timeout, inside its reconciliation. The command also held the import lock, so no other process could have taken over.

**Fix.** The site holds the import lock and commits. A task takes no lock and writes only a temporary file with a random name, so it does no harm if it resumes later.
A command sends a heartbeat every 500 ms. After 10 missed ones, or 10 minutes for one task, the site gives that command no further task and uses a worker.

| option | verdict |
|---|---|
| A timeout alone | The worker would wait for the stopped command's lock |
| Killing the command | A restarted site does not know it |
| A child of the command in its own session | It survives Ctrl-Z, but not a frozen cgroup |
| A worker beside every command, with the first result | It doubles the memory, which is what tasks were meant to spare |

**Cost.** One more rename and directory sync for each rebuild. The file of an abandoned task stays, encrypted, until the next rebuild or import, and backups skip it.

A suspended import, backup or worker was [a further bug](bug-import-blocks-withdrawal.md).

**Test.** `TestSiteAcceptsWithdrawalsWhileACommandIsStopped`, `TestAbandonedRebuildTakesNoLockAndChangesNoVersion`, and those in `internal/site/control/worker_test.go`.
