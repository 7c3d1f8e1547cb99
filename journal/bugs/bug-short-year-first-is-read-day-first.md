# Dates such as 21/03/20 were read day-first

The `imports` tester, a model, found that a file whose dates all fit both orders was read day-first, which turned a death within a year into a success.

**Cause.** An equal fit counted as ambiguous only with hyphens.

**Fix.** An equal fit needs `[dates] order` with any separator. One day above the current year's last two digits, one unpadded day or one event before its start decides the order, so only very small day-first files need the setting.

The `web` tester, a model, also found that `20-January-21`, `Jan-20-21` and Oracle's `20-JAN-21 12.00.00.000000000 AM` refused the file. They are now read.

**Test.** `TestPositionOfAShortYearIsNotGuessed`.
