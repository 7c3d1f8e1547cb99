# The shipped systemd units killed every site and coordinator

Found by the `review` tester, a model. Under `SystemCallFilter=@system-service` a site ended with SIGSYS as soon as it served a version, and a coordinator 2 s after its first site.

`hugepages.CollapseHeap` called `mincore`, which is in no system call group of systemd. No test ran a node under its unit.

It now reads `/proc/self/pagemap`, so units that are already installed work too. The units also set `SystemCallErrorNumber=EPERM`, which makes a refused call an error and not a crash. The cost was not measured: there is one more system call for each 2 MiB of the heap.

`TestEveryRoleRunsUnderItsSystemCallFilter` runs the authority, the store, a coordinator and sites under their units' filters, with the stricter action that kills. The units' other restrictions still have no test, because that needs systemd as the init process.
