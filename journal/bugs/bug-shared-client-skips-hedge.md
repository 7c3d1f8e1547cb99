# Calls of a shared Go client fail when a late site meets a lost coordinator

**Found by** the `core` tester, a model. One client sent 200 queries a second that needed a paused site. When its coordinator was killed, 77 of 2,400 calls failed, and 300 when it was paused. Either fault alone failed none. No wrong answer is saved.

**Cause.** The client postpones the hedge at 1.2 s while the coordinator completes other calls, which [keeps an overload from growing](../overload.md). A call that loses its coordinator later has too little time left to wait for the site at another one, which gives 503.

**Tried.** A hedge at 1.2 s in spite of other completions. With the killed coordinator, 95 and 0 of 1,800 calls failed in two runs on a busy machine, against 78 without the change.
It sends every slow query twice, and its effect on an overload of all coordinators was not measured, so it was not kept.

**Open:** `TestKnownIssueSharedClientSkipsTheHedge`. A repeat with the same id gets the answer.
