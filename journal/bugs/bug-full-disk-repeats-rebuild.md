# A full disk repeated a rebuild without a delay

**Found by** a model tester. After a withdrawal on a full disk, the site started one whole rebuild after another, and each filled the disk again.

**Cause.** Only a worker without a result delayed the next one. A result with an error counted as a success.

**Fix.** A result with a failed system call also starts the delay of 5 s to 5 minutes. The site is still offline at once.

**Cost.** After the disk is repaired, the site can take 5 minutes to retry. Repeating the command rebuilds at once.

**Test.** `TestFailedWriteDelaysTheNextWorker`.
