# `site withdraw` refused valid tables

Found by the `site` tester, a model. A table with semicolons was refused if its addresses held more commas, because the reader took the most frequent character of the whole text as the separator.

It now takes the separator that yields a header with `patient_id`, and the most frequent one only for a list without such a header. A list is parsed up to four times; that was not measured.

Test: `TestPatientListsInEveryFormGiveTheSameIDs`.
