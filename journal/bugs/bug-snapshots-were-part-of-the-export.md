# Snapshots and the manifest were taken for content

A model tester found it. A share's `.snapshot` directory brought 10 deleted administrations back: 10 successes of 40, not 20. Two downloads of the same resources got two dates.
A gzip file that was rewritten during its import was refused for a month, instead of retried.

**Cause.** The reader, the wait and the content hash each walked the directory, and none skipped a hidden one. The hash covered the manifest's time. The source was checked only after a successful read.

**Fix.** All three use `importer.WalkExport`. The hash of a bulk export is the sum over its lines, without `manifest.json`, and a failed read checks the source too.

**Test.** `TestSnapshotDirectoriesAreNotRead`, `TestManifestAndSnapshotsAreNoContent`, `TestBulkExportHasOneHashInAnyOrder` and `TestFileThatIsRewrittenDuringTheImportFailsTheSource`.
