# OMOP: a metastasis with an unlisted negative value counted

Found by a model tester. With the values `N` or `Not assessed`, adjuvant courses counted as advanced.

The query listed the denying values and accepted the others. It now accepts only an empty or positive value, or one that repeats the concept. It also reads the text values of `observation`, which it took for empty.

Test: `TestOMOPQueryReadsRefillsAndValues`.
