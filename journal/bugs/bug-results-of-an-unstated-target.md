# A therapy's results can come from a target that the profile lacks

Found by the `answer` and `followup` testers, both models.

**A second variant.** A matched variant that a therapy does not target unranks it, because its patients may also have a targeted one. EGFR exon 20 insertions and BRAF fusions are exempt,
since some drugs do treat them. There, the results of patients who received the class for L858R or V600E still counted. Unranking would hide approved drugs, and removing the insertion from
such a course would lose it for a query with both variants. A row now has a bit for a second, targeted variant, and counts only if the profile names the gene by more than the partly targeted variant.

The earlier release would ignore the bit and release sets of courses on which the guard has not ruled, so only an import at network version 3 sets it. Only the packets
that lose such a course are charged again. In a class's standard cancers nothing changes, since it needs no target there.

**An untested target.** Sites leave out the courses of patients with a recorded target, but cannot see one that the export lacks. An ALK inhibitor with half of the courses therefore led
for a lung cancer without any finding. Method version 3 does not rank a therapy whose target the matched biomarkers lack.
The cost is that a network must state `standard_in` for a therapy that is standard without its target. [A later fix](bug-standard-therapy-is-off-target.md) added exceptions, and keeps a worse therapy from being suggested in its place.

**Tests.** `TestCourseWithASecondTargetedVariantDoesNotCount`, `TestGuardCoversCoursesWithASecondTargetedVariant`, `TestStartOfTheSecondTargetRuleIsolatesNoPatient` and `TestTherapyWithAnUntestedTargetDoesNotLead`.
