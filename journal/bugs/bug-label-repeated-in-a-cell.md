# A record number in a cell of the profile was sent

The page tester, a model, found that `EGFR L858R (943 476 5919)` and `EGFR L858R [7654321]` reached the coordinator, although the number was the row's own label.

**Cause.** Numbers are valid in findings, and only six adjacent digits after a few signs counted as a record number.

**Fix.** A cell is also withheld if it shares a number of five or more digits, in any grouping, with its row's label. So is any long number in brackets or in groups of 3, 3 and 4 digits. A still wider pattern would have withheld positions and transcripts, and one with two leading capitals withheld drug codes such as LY2835219.

The next page tester found two more: groups with periods, and `exon 19 88123` under the label `1 88123`, where the neighbors joined the number. Each run of the label's digits is now compared too.

**Test.** `TestPageAndTerminalWithholdTheSameCells`.
