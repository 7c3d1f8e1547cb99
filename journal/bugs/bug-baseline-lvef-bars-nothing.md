# A reduced LVEF that was named "Baseline LVEF" barred no drug

- **Found by** a model tester, who compared cards before and after a fix.
- **How it showed.** `Baseline LVEF`, `LVEF prior to chemotherapy` and `LVEF (reference 55-70%)` with the value 30% gave only `Check the chart`, where they had given `reduced lvef`.
- **Cause.** An earlier fix made every name with a word of comparison a mere mention, so that a normal baseline could not hide a reduced result.
- **Fix.** A reduced value under such a name counts if it is the Observation's only value. A normal one still outdates nothing, and a change or a limit is still unread.
- **Test.** The cases "baseline LVEF", "LVEF and reference" and "normal baseline" in `internal/cdshooks/prefetch_test.go`.
- **Cost.** None was measured.
