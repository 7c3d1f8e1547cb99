# A scheduled refresh logged patient ids

A model tester found it: the output of `site refresh --if-due`, which goes to the journal or a pod's log, had `Patient/ID` with the reason "adjuvant course".
The recorded error of a refusal could hold ids and cell text too.

**Cause.** The refresh printed the report of an attended import.

**Fix.** `RefreshSite` redacts its report and error unless it is a dry run: remarks lose their locations, and messages their quoted text, resource ids and FHIR file names.
A report file of mode 600 was rejected, because `data_dir` holds no ids. Detecting a terminal was rejected, because a container can have one and still be logged.

**Cost.** The details of a refusal need a second export, with `--dry-run`. `location` is empty in the JSON report of other runs.

**Test.** `TestOnlyADryRunNamesPatientsOrQuotesTheExport`.
