# A refresh used an outdated cutoff, or an empty mapping

Two model testers found it. The first export's `cutoff` kept 30 later courses from any landmark outcome, with exit code 0. After the loss of a disk, one dry run before the
restore created an empty mapping file, and the next refresh dropped 120 patients and changed a suggestion.

**Cause.** Nothing compared the cutoff with the export. The check for a lost mapping tested only that a file exists.

**Fix.** An import notes, and a refresh refuses, an export whose dates run over 31 days past the cutoff. Inferring the cutoff was rejected: one mistyped date would move it, and
it would override what the hospital stated. The head records whether the mapping had entries, and a generated file without an answer then counts as lost.

**Cost.** A hospital with a `cutoff` must update it. A head of an earlier release lacks the flag until the next import.

**Test.** `TestOutdatedCutoffRefusesARefresh` and `TestUnansweredReviewFileDoesNotReplaceALostMapping`.
