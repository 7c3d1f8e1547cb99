# Withdrawals that the second release missed stayed missed, without a warning

**Found by** the `site` fixer, a model, by upgrading a network from af72ff6.

**Symptom.** Three sites each counted a withdrawn patient under af72ff6, and still did after the upgrade:

| history | warning in `site status` | result of a new import |
|---|---|---|
| the id changed, and then the old id was withdrawn | yes | stops |
| a withdrawal, and then a copy of the record under the id without its hyphen | none | exits with 0; the patient counts |
| a withdrawal, and then a corrected record under a new id | none | exits with 0; the patient counts |

The changelog asked only for an import, and `site status` did not ask for that either.

A fourth site imported right after `raise-version`, and kept 4 courses that [a second variant](bug-results-of-an-unstated-target.md) explains. A site learns the network's version up to 5 s later. Any import before `raise-version` has that result too.

**Cause.** An import looks for a withdrawn record only among new or grown patients, and the earlier release had already accepted these. Nothing recorded which release had made an import or a withdrawal.

**Fix.** Each import records the network version, and the settings record whether an earlier release has handled the withdrawals. `site status` asks for the import until there is a current one,
and for the withdrawals until `site withdraw --confirm-complete`. After both steps, the four sites counted none of those patients.

The tester of the manual, a model, found that a site that had left did not ask for the import. The status now uses the loaded version, served or not.

Searching all patients at the first import was rejected. A common record would stop that import, a changed one would still be missed, and only the hospital knows a patient's ids.

**Cost.** Two optional fields. A hospital with earlier withdrawals must repeat them, and the site takes its word that the list is complete.

**Tests.** `TestStatusNamesWhatAHospitalRepeatsAfterAnUpgrade`, `TestNewSiteHasNothingToRepeat` and `TestImportBeforeRaiseVersionIsRepeated`.
