# The next depot injection made its oral partner a failed therapy

- **Found by** a model tester, who compared cards before and after a fix.
- **How it showed.** Leuprolide every 90 days, and a completed order of abiraterone a few days after each injection. Selecting leuprolide sent abiraterone as a prior therapy, without a warning.
- **Cause.** An earlier fix let a depot last until today. A partner must have a record within a cycle of the selected drug's last day, and a quarterly order had none.
- **Fix.** The day of the last injection counts as such a day too, as it did before.
- **Test.** The case "depot beside quarterly orders" of `TestContinuedRegimenIsNoPriorTherapy`.
- **Cost.** As before that fix, a drug that ended since the last injection, with no successor or progression, is shown as part of the current regimen.
