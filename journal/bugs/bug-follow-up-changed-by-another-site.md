# A follow-up changed because another site was briefly down

**Found by** a model tester.

**Symptom.** The awaited site returned while another was down for 30 s. The follow-up said that the return had removed the suggestion.

**Cause.** The verdict looked only at the sites that the first answer lacked.

**Fix.** A changed, flagged attempt also waits for the sites that sent a packet only for the first answer, and the message names them. An unchanged attempt does not wait: with 2% of the sites offline, most follow-ups would otherwise last until their final hours.

**Test.** `TestChangeThatANewlyAbsentSiteCausesIsNotSaved` in `internal/coordinator/followup`.
