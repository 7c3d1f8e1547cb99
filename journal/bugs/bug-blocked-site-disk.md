# A site with a blocked disk kept sending packets, or lost its pause

**Found by** the `operator` tester of the upgrade and of hung disks, a model.

**Symptom.** With fsync blocked, a site kept replaying packets after SIGTERM, while `site pause` said that it was not running. A pause did not reach the running
store once a reconciliation was blocked. And `site status` counted a withdrawal whose rebuild could never end, while packets held the patient.

**Cause.** Each of these steps waited for a goroutine or a lock that was blocked on the disk.

**Fix.** A stopping site stops answering, returns its block and closes its streams before it waits for its tasks. A pause that neither the disk nor the
reconciliation has taken within 5 s is written to the store by itself. While the served version breaks the saved settings, `site status` says so, and the site
probes its disk and stops answering if a sync takes 6 s.

**Test.** `internal/site/blocked_disk_test.go`.
