# Failing each file operation of a site

**Problem.** Testers found a dozen bugs by failing one system call, each in another place. A test should visit every call, need only Go, and also show what a power loss leaves.

| option | why not |
|---|---|
| A file system interface in the product | It would touch every package, and miss the calls inside libraries, such as the rename and the locks. |
| strace and a loop device | It needs root and other programs, and strace counts calls for each thread. |
| A seccomp listener in the test's own process | A garbage collection would stop the listener while a thread of the runtime waits for it. |
| **A seccomp listener in a parent process** | Chosen: `internal/testbed/filefaults`. It needs no privileges. |

The parent fails the n-th call under a directory. It also copies a file or a directory's entries at each successful sync, and a power loss keeps only those copies. A file that was never synced is absent, as on ext4 without a journal.
It does not model torn writes, a sync that succeeds without writing after a failed one, or failures of `flock` and `close`.

`go test ./internal/site -run FailedFileOperation -file-fault-step 1` fails each call. The default fails a sample, and cuts the power once after each command.
