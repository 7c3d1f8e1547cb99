# A site that was offline during a change of definition hid the rows that became readable

- **Found by** a model tester.
- **How it showed.** A site's import had dropped 100 of a profile's 199 patients for an unknown drug. It was offline while `network define` added that drug. The answer suggested another therapy at a coverage of 1, and listed the site without cases.
- **Cause.** The coarse catalog counts only stored courses. The [excess for changed terms](bug-definition-change-hides-courses.md) is registered only after the site has rebuilt under the new definition.
- **Fix.** Every registration has `DroppedExcess`: the rows that the import dropped for an unresolved drug, diagnosis or gene, rounded up. The roster adds it to each bound while the site has no catalog under the active definition.
  Adding all rows with an unread finding was rejected, since the coarse catalog counts those patients. A FHIR export records every unknown medication, so the count is capped by the dropped courses.
- **Cost.** A site discloses one more rounded number. While it is offline across a change, rare profiles escalate if it has dropped rows.
- **Not covered.** A site that has not built a version with this release registers 0. A tree that changes only names keeps the definition's id.
- **Tests.** `TestSiteRegistersTheRowsThatAnotherDefinitionCouldRead`, `TestDroppedRowsCountOnlyUnderADefinitionThatTheSiteLacks`.
