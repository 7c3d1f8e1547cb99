# The budget limit rose unasked, or ignored a lower value

Found by the `site` and `followup` testers, both models. A `budget_limit` added to a site with the default limit raised it to any number. A large import at a paused site raised the default for good,
although it was replaced before anything was published. After `site budget --limit N`, a lower `budget_limit` had no effect and gave no warning.

The retained policy ranked the default above every number, the largest patient count was recorded in every mode, and the officer's limit was never compared with the file's.

A `budget_limit` that appears after the default has been in effect now caps the default until the officer confirms it. Only a published version counts toward the default.
The officer's limit overrides the value that the file had at that time, with a warning if that is lower, and any other lower value replaces it.
The settings gain one optional field. A limit that was already in effect stays, since nothing records how it was reached. A site that was never enabled now shows a default limit of 0.

Tests: `TestConfigurationOnlyLowersTheLimit`, `TestUnpublishedImportKeepsTheDefaultLimit`.
