# Ctrl-C on a waiting `site withdraw` took the site offline

A model tester interrupted a withdrawal that waited for a running import, at a site with over 1 MiB of evidence. In 3 of 6 tries the site closed its streams until the import and the rebuild had ended, so queries saved escalations.
The bug came with [tasks in the command's process](../site-workers.md), and was in no release.

**Cause.** The interrupted task returned a response together with its context's error, and the command sent that response if its connection was still open.
The site took "context canceled" for the result of the rebuild, and a site that cannot apply its settings stops answering. Any other error that only the command's process had, such as one of its limits, had the same effect.

**Fix.** A command sends no output with an error. The site also repeats in a worker each task that a command reports as failed, unless the error is one of the two that follow from the task's input alone.

**Cost.** A task that fails in both processes runs twice.

**Test.** `TestOutputOfAnInterruptedTaskIsNoResult` and `TestWorkerRepeatsATaskThatFailsInTheCommand`.
