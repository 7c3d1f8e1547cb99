# A card sent metastases and a side that the chart does not state

Found by a model tester. "Bone metastases and liver cyst" sent liver metastases, and the bodySite "Right lobe of liver" a right-sided colon cancer.

Every organ word of a name counted, and every side. An organ that locates a cyst, a disease, the primary or lymph nodes no longer counts. One with a lesion, or in an unclear name beside the code of another organ, gives a warning. A side counts only in a bodySite that names the colon.

Test: `TestExcludingRecordIsSentOrGivesAWarning` and `TestSideOfAnotherOrganIsNoPartOfTheColon`.
