# A large withdrawal under a large definition was dropped from the rebuild log

**Found by** the `site` tester, a model. After a backup, a definition of 513 KB and one withdrawal of 60,000 ids, the restored site stayed at 503. No release has the bug:
it came with [the files in the log](bug-store-restore-breaks-site-backup.md).

**Cause.** An entry that exceeds a page together with its definition's files was added without them. But an earlier or later entry put the same files into the page. The entry was then moved with them, fitted no page, and was dropped.

**Fix.** The files are omitted when the page is formed. The newest entry stays in the newest page, since no page is saved while that is empty.

**Cost.** Such an entry shares no page with the files, so alternating large and small entries take one of the 16 pages each.

**Test.** `TestLogKeepsAnEntryThatFitsOnlyWithoutItsDefinition`.
