# Column roles

## Problem

A column with an unknown heading was skipped, unless one of five predicates thought that it held a result. The package had 85 regular expressions, and the page a port of them.
Both kinds of error remained. Osimertinib under `Prior Tx` was skipped, and an EGFR inhibitor suggested. `ALK fusion` beside `Befund: unauffällig` was asked as a fusion.
Lists with `Histology` or `Specialty` were refused.

## Decision

A known heading gives a role, and the user declares every other one. The list of known headings did not grow. Tests and results are joined into one text, and only the grammar interprets it.

| option | result |
|---|---|
| ask for every list | Not built: lists with the documented headings must keep working in scripts |
| apply a confident guess, with a note | Not built: a note had not stopped the error with `Prior Tx` |
| separate roles for a test and for findings | Not built: they differ only in whether a result is required, which the presence of a `result` column already says |
| one role for all joined columns | Not built: `EGFR`, `NGS` and a blank result would be an alteration. A method is a `detail`, and does not count as a result |
| refuse a second level of headings, as before | It also refused titles. The text is now shown with its column, and the role `marker` reads `Not detected` as well as a column for each biomarker |

## Guesses

Users will accept a preselected role without reading, so a guess must not be the harmful choice. The lists in the earlier tests were read with the guesses applied.
The first version guessed `result` for any column whose cells parsed after the test, and `ignore` for the rest. It turned `EGFR` beside `Smoker: No` into a wild type, and ignored `Result: N`.
Now a heading such as Result gets its role even if its cells do not parse, so those rows are marked. Where reading and ignoring a column can both be wrong, there is no guess.

A denial in unknown words under an unknown heading, beside a described finding, is still guessed as `ignore`. The user sees its cells when confirming, and in each row of the editor.

Joining with a colon made the grammar mark `EGFR L858R` before `EGFR T790M: negative`. A space is used where the test is a described finding and the meaning is the same.

## Results

- Of the 157 text lists that the earlier tests expected to be refused and that can change a profile, each needs a role, has a marked row, is refused, or has a row that is named as not read.
- An unknown word was inserted into a random cell of 1,500 generated lists. A message named it in 1,016, and it changed no profile in the others.
- The list code went from 3,209 lines and 186 kB to 2,957 lines and 125 kB, and from 85 regular expressions in Go to 16. Both sizes include the page's list views, `query --file` and the rows endpoint;
  the second also includes package `input`, the modules' entry points and their build.

## Proposals from whole headings

The guesses above were still wrong in kind. A pattern matched a part of a heading, or the cells alone selected a role.
`EGFR` under `Negative markers`, `Ruled out` or `Genes tested` was preselected as a finding, confirmed with one click, remembered, and got an EGFR inhibitor.

| option | result |
|---|---|
| add words such as "negative" and "tested" to a list that prevents a guess | Not built: the words that reverse a heading are an open set, in any language |
| preselect nothing for any unknown heading | Not built: `Full name, Age, Primary diagnosis, Molecular results` would take four choices, and users who choose often stop reading |
| apply an understood heading without a confirmation | Not built: `Result` and `Method` also depend on the neighboring column, and such lists would lose their one check |
| propose only if every word of the heading is in a closed vocabulary; cells can only prevent a proposal | Chosen. That list still takes one click. Any other column has a button for each role that fits its cells |

The cost is one more click for a column of findings without a heading, under a foreign heading such as `Befund`, or below a title in its own column. Four lists of the earlier tests have one.

- The first version trusted every heading that the grammar reads. It reads `EGFR tested: yes` as an alteration, so yes and no under a gene now get no proposal.
- `ignore` changes a profile too. It was proposed for `Prior Tx` if no cell parsed, and for `EGFR pending; ALK`. It is no longer proposed if the heading has a noun of the profile, or a cell names a gene.
- No role said "tested and not found", so a user who noticed the wrong guess could only ignore the column. `negative` does.
- A role that the earlier release saved may be such a guess. It is applied only if it is a label or is also proposed now.

## A doubt is part of its text

A test without a result was marked by an annotation that any edit of the cell removed, so one space turned it into an alteration.
Comparing the findings before and after an edit would fail for a misspelled gene, whose correction is the first finding, and could not tell `ALK fusion` from `ALK fusion detected`.
The cell now has the mark `[?]` where the result is missing. Only removing that mark ends the doubt, and the grammar refuses a damaged one that keeps its question mark.
