# A normal component still hid a DPYD carrier

Found by a model tester. A panel with a detected `*2A` and a normal CYP2D6 phenotype, or with "D949V: *1/*1", gave no warning. A normal panel with a specimen component gave one.

Each component of a DPYD panel counted for DPYD, and only some spellings of a variant were known. Components about other pharmacogenes, the method and the specimen are now skipped, and protein changes and legacy names are variants.

Test: `TestExcludingRecordIsSentOrGivesAWarning`.
