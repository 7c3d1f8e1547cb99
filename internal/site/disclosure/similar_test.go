package disclosure

import "testing"

func TestWithdrawnRecordStopsAnImportOnlyIfItIsLongerThanAnySharedOne(t *testing.T) {
	const record = " LUAD IV KRAS:G12C TP53:R273H"
	for shared, expected := range map[string]string{" BRCA II PIK3CA:H1047R": "similar new", " BRCA II PIK3CA:H1047R NRAS:Q61K": ""} {
		others := append(repeatCourse("a", 6, "COAD IV"), "x"+shared, "y"+shared)
		var version *Version
		var actual string
		for _, step := range []string{"old" + record, "withdraw", "old" + record + ",new" + record} {
			version, _, actual = importStep(t, version, others, step)
		}
		if actual != expected {
			t.Errorf("two patients share%s: got the refusal %q, expected %q", shared, actual, expected)
		}
	}
}
