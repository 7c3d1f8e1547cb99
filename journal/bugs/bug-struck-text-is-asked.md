# Struck-through text of a workbook was asked as a finding

**Found by** the page tester, a model.

**Symptom.** A struck `ALK fusion` gave "ALK inhibitor ranks first", with "all understood".

**Cause.** Neither reader looked at fonts.

**Fix.** A struck font or run in a cell of the profile refuses the list. Conditional formats are not read. A note says that a sheet's comments, which the tester found dropped too, are not read.

**Tests.** `TestStruckTextIsRefused`, `TestCommentsOfASheetAreNamed`.
