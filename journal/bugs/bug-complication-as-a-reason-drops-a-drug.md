# A complication, an old adjective and a masked date hid a failure or a death

- **Found by** a model tester.
- **How it showed.** A card suggested the class of an osimertinib that had failed, because its order named a pleural effusion. It suggested platinum after a progression on carboplatin, because an old diagnosis said "platinum-sensitive".
  A Patient with `_deceasedDateTime` and a data-absent-reason counted as alive: 35 of 40 in place of 30 of 35.
- **Cause.** Any other disease as the reason excluded any drug. The names of a diagnosis were never compared with later records. The Patient's decoder read only the two plain members.
- **Fix.** For a drug without another indication, such a reason gives `Check the chart`. A failed platinum withholds the qualifier, with `Check the chart`. An absent date of death is an undated death.
- **Not changed.** An effusion, obstruction or compression counts like an absent reason, since an import otherwise had 40 of 40 successes in place of 20. For any other disease, an import still leaves the dose out. Making it uncertain there was tried and undone: nine test cases and the manual state the present rule, and a mapping could no longer declare the reason.
  A death that only a discharge disposition or an Observation states is not read.
- **Test.** `complication` in `TestCardNamesEachMedicationThatIsNoPriorTherapy`, `TestFailedPlatinumOutdatesPlatinumSensitivity` and `TestDeathWithAnAbsentDateIsADeath`.
- **Cost.** None was measured.
