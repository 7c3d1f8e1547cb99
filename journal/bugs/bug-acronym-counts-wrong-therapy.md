# EP, THP and dCF counted for therapies that nobody received

The `clients` tester, a model, found it. Platinum led in breast cancer without one platinum course, because EP there is epirubicin and paclitaxel. THP is also pirarubicin, and dCF pentostatin.

**Cause.** The dictionary gives an acronym one meaning in every cancer.

**Fix.** Removing them would refuse EP in lung cancer and change the definition's digest. Instead each is ambiguous in the tissues where the other meaning is usual: an import
reports it and counts it for no therapy unless a mapping names it, and a query refuses it. Stored courses change at a site's next import.

**Test.** `TestFindAmbiguousAcronym`, `TestAcronymWithTwoMeaningsDependsOnTheCancerType`, `TestPriorTherapyWithTwoMeaningsIsRefused`.
