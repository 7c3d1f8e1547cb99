# Ordinary case files were refused, and yy/mm/dd was misread

The `imports` tester, a model, found it. A line break in a quoted heading gave "the header lacks" six columns. `24-03-21` was unreadable under any
`order`, and `21/03/24` was always day-first.

**Cause.** The header was searched in physical lines. The date parser refused hyphens before it looked at the order, and knew no year-first order.

**Fix.** The header is searched in CSV records. A two-digit year is read in all three orders, and the file needs `order` if the year-first reading has
fewer impossible dates, or as few with hyphens. A small file with slashes that fits both readings is still day-first or month-first.

**Test.** `TestHeaderCanHaveLineBreaks` and `TestPositionOfAShortYearIsNotGuessed`.
