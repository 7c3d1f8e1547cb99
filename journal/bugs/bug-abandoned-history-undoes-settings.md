# A second restore of the store undid a running site's settings

- **Found by** a model tester. A site and the store were restored, and the officer denied a hospital and lowered the limit. The operator then restored a newer backup of the store. The running site lost both decisions, and sent packets to that hospital.
- **Cause.** The first restores forked the revisions of the settings. The higher revision won, which was that of the abandoned history. Only a start compares the restores that the two copies have seen.
- **Fix.** A running site keeps its own settings over a copy from before a restore that it has seen. The withdrawals of both stay, and so does the later published version: the first fix dropped it, and the tester found the site below its registered number. A site that starts in that state is paused, as before.
- **Cost.** None. The abandoned history's other changes stay lost; the officer was told to repeat them.
- **Test.** `TestRunningSiteKeepsItsSettingsOverThoseOfAnAbandonedHistory`.
