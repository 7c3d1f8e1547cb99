# A resumed memory snapshot lost audit rows without a gap

The manual admitted it. Replays leave no trace in the store, so a snapshot that was resumed before the site's next swap lacked their rows, and the export said nothing.

**Cause.** The resumed process sees only that all its connections broke. It recorded that, but the export ignored the record, because a gap of unknown start would have covered the whole run.

**Fix.** The start is bounded after all: no store call can begin and succeed between the snapshot and the next new connection. The record now has the start time of the last successful call, at most 90 s earlier, and the export
shows a gap from then to the next replay. The format is unchanged.

**Cost.** Each loss of every connection is a `gap` row, whose cause says that only a resumed snapshot loses rows. A resume that [keeps a connection](bug-site-open-issues.md) still shows only after the original's next swap.

The two other reported cases already gave a gap. A power loss, and a zeroed last frame, both leave a run without its closing record.

**Tests.** `TestSuspectedResumeIsAGapFromTheLastContact`, `TestBlockIsForfeitedOnlyWhenNoStreamSurvives`, `TestZeroedLastFrameIsAGap`.
