# A therapy's results can come from a target that the profile lacks

Found by the `answer` and `followup` testers, both models.

**A second variant.** A matched variant that a therapy does not target unranks it, because its patients may also have a targeted one. EGFR exon 20 insertions, BRAF fusions and a default
class's standard cancers are exempt, since some drugs do treat them. There, a patient with a second, targeted variant still counts. Unranking would hide approved drugs. Leaving such courses out
would make the clinical rules part of the matching, so that every site would rebuild and changed packets would be charged again; it was not built.

**An untested target.** Sites leave out the courses of patients with a recorded target, but cannot see one that the export lacks. An ALK inhibitor with half of the courses therefore led
for a lung cancer without any finding. Method version 3 never ranks a therapy whose target the matched biomarkers lack. It stays an alternative, so a worse therapy is not suggested in its place.
The cost is that a network must state `standard_in` for a therapy that is standard without its target; the default therapies and the example file do.

**Tests.** `TestKnownIssueSecondTargetedVariantCounts`, `TestTherapyWithAnUntestedTargetDoesNotLead`.
