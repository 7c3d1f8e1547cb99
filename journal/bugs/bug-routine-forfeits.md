# Routine operation forfeited reserved budget

**Found by** the `operator`, `review`, `network` and `followup` testers, models.

**Symptom.** Sites lost their block when the network file gained a coordinator, in a rolling restart, when a coordinator restarted during a store outage, and
after a withdrawal on a full disk.

**Cause.** A site without any surviving stream must assume that it has resumed from a memory snapshot. But it closed all streams itself to apply a new file or
to stop answering, and it tested a stream with a call that needs the store. A restarted coordinator was ready before its sites had dialed it again.

**Fix.** A change of the file keeps every link that it still lists, and closes the others after a remaining one is open. A site returns its block before it
stops answering. The test is a ping that the coordinator answers by itself. A new coordinator process is ready once the sites of its region have attached, or
after 3 s.

**Test.** `TestStoreOutageDuringAReconnectForfeitsNothing` and `TestChangedCoordinatorsForfeitNothing` in `internal/site`, and
`TestRestartedCoordinatorWaitsForItsSites` in `internal/coordinator`.
