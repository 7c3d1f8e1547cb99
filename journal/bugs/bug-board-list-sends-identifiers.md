# A board list sent identifiers that resemble the notation

**Found by** the page testers, models.

**Symptom.** `UR1234567`, `SP24-1234` or a date of birth in a cell of findings reached the coordinator. So did the row's own label if it had under five digits, such as `PT-042` or `J.S.`.

**Cause.** One or two letters beside a number passed as a variant, and capitals with a number as a gene. Only long numbers after a space, or in the label, were withheld.

**Fix.** A long number is withheld unless it belongs to a listed name or to a known notation. A code or initials of the label are withheld unless they are a term.

**Cost.** A drug's development code that the dictionary lacks is withheld.

**Open.** A short code that is not in the label has the form of a variant, a clone or a gene that only a site knows, and is sent (`TestKnownIssueShortCodeIsSent`).

**Tests.** `TestIdentifierThatResemblesTheNotationIsWithheld`, `TestCodeOrInitialsOfTheLabelAreWithheld`.
