# An OMOP metastasis with an unlisted value dropped its courses silently

Found by a model tester. With the value "Multiple" or "Yes; distant liver metastases", the courses were adjuvant and no review item said so.

The query had two classes of values. It now has three: affirmed, dismissed and unclear. An unclear value becomes the text of `setting`, which the importer lists for `[settings]`. A hospital with such values has to answer these items.

Test: `TestOMOPQueryReadsRefillsAndValues`.
