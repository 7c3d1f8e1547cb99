# An adjuvant course counted if its reason mentioned a recurrence

Found by the last tester of the `imports` fixes, a model. Courses with the reason "Adjuvant for recurrence prevention" or "Surgery completed, adjuvant chemotherapy" counted without a note.

The pattern for an earlier adjuvant treatment took a denied or prevented relapse for a real one, and matched across clauses. `StatesAdjuvant` now removes such phrases first, and the pattern stays within a clause. The cost was not measured.

A later tester of the `imports` fixes, a model, found that this fix dropped courses with the reasons "Metastatic disease, prior (adjuvant) cisplatin" and "High risk recurrence on adjuvant osimertinib". A bracket after a qualifying word no longer ends the clause, and "risk" denies a relapse only as "risk of" or "risk for". The cost was not measured.

Test: `TestEarlierAdjuvantTreatmentIsNotTheSetting`.
