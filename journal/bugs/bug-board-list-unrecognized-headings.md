# Headings in unknown words sent names and asked wrong profiles

Found while fixing the `page` tester's lists, and by the `web` tester; both are models. A second header in unknown words (`Nr, Vorname, Histologie`) was read as a patient, so a name below it was sent as a cancer type.
Cells under unknown group headings (`Class 3`) were asked as findings, and so was a test whose result was in the next column (`ALK fusion | pending`, `EGFR | none`).

**Cause.** The readers sent every cell of a profile's column, and refused only the layouts on a list. Only the coordinator had the vocabulary.

**Fix.** The page and the terminal now have the vocabulary's words, taken from the parsers' dictionaries and the network's definition. A cell is sent only if all its words are known and one belongs in its column,
so no layout can send a name that is not also such a word. Spelling suggestions are computed locally, because asking for them would send the word.
A row without any fitting term, unknown text directly above a column of findings or therapies, and a possible result beside a test refuse the list.

The words also tell a row with trimmed trailing tabs from a copied table with a merged cell. Such a row is read again unless a cell also fits a later column, as `2` fits a stage and a line.

**Rejected.** Sending near misses for the coordinator's suggestions would send names such as Melanie. The terminal could run the parser itself, but the page could not, and their results would differ.

**Cost.** The page loads the words once. Of 1,758 texts from tests and testers that a parser reads, 3 are withheld; the list was completed with these same texts. Of about 75 common names, 9 pass as a whole cell because they are also terms, such as Max, Kit, Young and Small.
A row directly above the header is refused if it has several unknown texts above the profile's columns, or one that is neither a title, a date nor a remark beside a title.

**Tests.** `TestNameInAColumnOfTheProfileIsNotSent`, `TestPageAndTerminalWithholdTheSameCells`, `TestHeadingsInUnknownWordsAreRefused`, `TestResultInTheNextColumnIsRefused`,
`TestRowWithoutTrailingTabsIsReadUnlessAmbiguous` and `TestTextThatTheParsersReadIsSent`.
