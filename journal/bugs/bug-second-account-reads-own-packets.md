# A second account with the same address read the packets of its holder's query

- **Found by** a model tester.
- **How it showed.** An auditor's token with another `sub` and the clinician's verified `email` got the packets of the clinician's query, while the clinician kept querying.
- **Cause.** An auditor was looked up under all names of the token, but a clinician was recorded only under the subject.
- **Fix.** The role is also recorded under a verified address, with the requester. The auditor's check reads the histories of those requesters too, so it still holds after the role has ended.
  An unverified address is not recorded, because anyone could then lock out an auditor.
- **Test.** `TestVerifiedAddressLinksTwoAccounts`.
- **Cost.** One more register write a day for such a clinician, beside the first. A provider's auditor reads one more register for each name with each packets document.
