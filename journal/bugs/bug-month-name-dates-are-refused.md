# One future date refused a file with dates such as 15-Mar-21

Found by the last tester of the `imports` fixes, a model. If each day was also a valid past year, as the 15th is, one future date made the year-first order fit better, and the file was refused as ambiguous.

With month names, `checkYearPosition` now tolerates errors in one of 20 rows, rounded. The cost: a year-first file with so few contradictions is read day-first unless `[dates] order` is set. Numeric dates are unchanged.

Test: `TestIsolatedFutureDateDoesNotMakeMonthNamesAmbiguous`.
