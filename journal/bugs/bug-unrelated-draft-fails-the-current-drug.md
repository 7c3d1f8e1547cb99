# A draft that was no cancer treatment made the current drug a failed one

- **Found by** a model tester.
- **How it showed.** A patient on carboplatin and pemetrexed had a second draft, which was topical, canceled or for arthritis. The card sent platinum as failed.
- **Cause.** Every draft counted by its product alone, and a new drug replaces the partners that the drafts omit.
- **Fix.** A draft is read like any medication, and `Chart.CanTreat` decides for each cancer whether its drug and setting apply. A selected drug counts whatever its reason is, because record systems attach the wrong diagnosis to orders.
- **Test.** `TestUnrelatedDraftOrderReplacesNoPartner`.
- **Cost.** A selected draft with a local route gets no card, like a product whose name has that route.
