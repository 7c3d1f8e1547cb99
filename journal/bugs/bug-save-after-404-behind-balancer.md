# A resumed coordinator forwarded a request that its load balancer had given up

**Found by** a model tester.

**How it showed.** HAProxy left a paused coordinator after 3.2 s, and passed on another one's 503. A read gave 404. The first coordinator resumed, read the request from the closed connection, and forwarded it. The entry saved it.

**Cause.** The timeout began when the process read the request. `net/http` notices a closed connection only in the background.

**Fix.** A submission asks the kernel for the socket's state and for the time since it last received data (`TCP_INFO`). That time counts against the timeout, and a closed connection leaves none.
A request that the network delays, or that a frozen host receives late, still looks new until the close arrives.

**Test.** `TestTimeInTheSocketCountsAgainstAForwardedRequest`.

**Cost.** One system call for each submission. The kernel's clock is coarse, so a request can lose a few milliseconds of its timeout.
