# A class was suggested on the courses of a barred regimen

- **Found by** a model tester.
- **How it showed.** By class, `platinum` was suggested in pancreatic cancer with a UGT1A1 deficiency, with a caution, although all of its courses could be FOLFIRINOX.
- **Cause.** Packets by class do not count partners outside the network's therapies, and the rules objected only if no listed regimen with the class was left.
- **Fix.** Any barred listed regimen that no packet reports gives its classes an objection. A count of combinations cannot excuse a class, because it is 0 where a site records no regimens. Of 741 rankable classes in 224 second-line profiles (16 cancer types, 14 prior therapies), 23 have this objection. One is `platinum` in bowel cancer after FOLFIRI, for FOLFOXIRI alone; a query by regimen answers that.
- **Test.** `TestClassIsNotSuggestedOnABarredRegimen`. The earlier expected-failure test ran under method 3, which has no objections, so no fix could have changed it.
- **A regression.** After an EGFR inhibitor and with C797S, platinum escalated for `osimertinib + platinum + pemetrexed`, although packets report that partner and none had it. The drug was taken as unreported because the regimen continues it, which its class does not.
  Only a class that may itself be continued now hides a regimen. `TestPageAndTerminalShowTheSameAnswer` found it, and shows the fix.
- **Why an unused regimen still escalates.** A consultation's query by regimen cannot excuse the class. It has no row for under 5 courses or for those of one site, it lacks the sites that record no regimens, and the saved escalation by class has no leading set to show.
  FOLFOX and FOLFOXIRI also add the same partners and combinations to a packet by class.
