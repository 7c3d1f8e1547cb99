# A refresh logged part of a file name with a colon

Found by a model tester. It was a lead from reading the code. A file can be named after its patient.

The redaction takes a colon for the start of the name. The importer now quotes such a name, and quoted text is redacted.

Test: `TestLoggedRefusalHasNoPartOfAFileNameWithAColon`.
