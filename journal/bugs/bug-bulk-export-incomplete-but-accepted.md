# An incomplete bulk export was accepted

A model tester found it with a mock server. Exports without their 20 next treatments gave 40 successes of 40, not 20, if the error file was listed under `outcome`, if the
server only warned of the omission, or if a listed file held a JSON message. `_since` in `export_url` passed if the manifest did not repeat it. A complete export with an empty file was refused.

**Cause.** The client and the reader each had a manifest type, both of version 3. Counts were summed by type, and eight issue codes were the only known signs of an omission.

**Fix.** Both use `mcode.Manifest`. The client records the line count of each file that has no count, and the reader compares each file with its own entry. One function
checks the request, before the kick-off and in a manifest. A warning is a review item of `[warnings]`, and refuses the export if its code or text states an omission.
Refusing every warning was rejected: servers attach them to complete exports too, so ordinary refreshes would stop.

**Cost.** A warning that words an omission unusually gives only a note and a review item.

**Test.** `TestIncompleteOrCollidingExportIsRefused`, `TestServerWarningIsReported` and `TestBulkExportIsImportedAsTheServerListsIt`.
