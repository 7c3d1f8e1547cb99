# A result under an unknown heading was not read

**Found by** the fixer of board lists, a model.

**Symptom.** `EGFR` with a negative result in a column whose heading has no known word was asked as an alteration. The column was only named as not read.

**Cause.** Result columns were recognized by their words, and any other column was taken for harmless.

**Fix.** The default is reversed. Beside a test's name alone, any value other than a confirmation, a date or (for a gene) a positive number refuses the list, unless its heading names another subject (age, a clinician, another test) or free text.
Beside a described finding, a cell that is only a negative result does, in several languages. An earlier attempt had no list of other subjects, and refused ordinary lists with a patient's status.

**Cost.** A list with a gene alone and an unusual column is refused until the gene has its result (`KRAS mutated`) or the column is removed.

**Open.** Beside a described finding, a negative result in unlisted words is still only named as not read (`TestKnownIssueDenialInUnknownWords`). Refusing every unknown column there would refuse most lists.

**Test.** `TestResultUnderAnUnknownHeadingIsRefused`.
