# A title directly above a board list's header refused the list

The last tester of the board lists, a model, found this regression of 96d3c3c in both readers. `Current as of 8 Jan` above Findings, or a date above the blank column after it, was refused as a second level of headings.

The row above the header was judged by the layout rule of the row below it, and by its cells' first word alone. It now has its own rule. A date, a text about the meeting or the document, and an unpaired text above a column that is not read divide no heading.
Current, Ongoing and Planned are no headings in such a text about the meeting, or with a number above findings. A negative word such as Not detected still refuses the list whatever follows it. Matching only whole cells would have let `Negative on 8 Jan` through.

Cost: a title in other words above the second column of a merged heading is still refused, because it has the layout of `Class 3`. So is `Planned for 8 Jan` above therapies. An empty row below the title avoids both. Time was not measured.

Test: `TestTitleAboveHeaderIsNoGroupHeading` in `internal/coordinator/web`, which runs both readers.
