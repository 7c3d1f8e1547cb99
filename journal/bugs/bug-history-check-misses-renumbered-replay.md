# The history check rejected a correct replay

CI found it: after `import-version`, TestFaultSchedule reported packets of version 2 with one course fewer than the case file.

**Cause.** A site now sends a repeated packet under the last version that changed a course, so that the number never falls. The check still expected the counts of the version that the packet names.
We first suspected the importer's merging of rows. It gave exactly the generator's courses for 15 sites and 3 months.

**Fix.** For a packet with the number of the last change, the check also accepts the counts of the one version that first held it. Both numbers come from the site's code, and the counts from the oracle.

**Test.** `TestFaultSchedule -faults import-version,import-version` failed before.
