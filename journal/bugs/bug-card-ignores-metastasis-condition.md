# A card ignored a metastasis on the problem list, and an ECOG under a local name

Found by a model tester. Radium-223 was suggested beside the Condition `Liver metastases`, and beside an `ECOG PS (physician)` of 4.

Qualifiers came only from the primary cancer's names, and a partly known name of a scale was ignored. A spread now keeps its organs, from its name, `bodySite` or code, and a partly known scale is an unread status unless its value is good. The part of the colon and Z19.2 are read from the codes.

Test: `TestExcludingRecordIsSentOrGivesAWarning`, `TestCodeOrBodySiteGivesAQualifier`.
