# A card sent a regimen that still works as failed

- **Found by** a model tester.
- **How it showed.** Osimertinib with pemetrexed, both since 400 days, were sent as failed. So were letrozole and ribociclib when a goserelin depot was due after 91 days.
- **Cause.** Any later dose of another product ended an old prescription, even a dose of its partner or of megestrol. An injection lasted one day.
- **Fix.** A drug that began within a cycle of the prescription, or has another use, does not end it. A GnRH analog lasts 182 days, as in the importer.
  A partner stays current until two weeks after its next dose is due, by its own last interval: pembrolizumab every 42 days had failed on day 35.
- **Test.** `TestContinuedRegimenIsNoPriorTherapy`.
- **Cost.** A prescription that was stopped without a record stays current for as long as only its partner is given.
