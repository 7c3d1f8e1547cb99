package versions

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPatientListsInEveryFormGiveTheSameIDs(t *testing.T) {
	for _, list := range []string{
		"p1\np2", "p1\rp2\r", "\uFEFFp1\r\n\uFEFFp2\r\n", " p1\u00a0\n  \np2\u200b\n", "\"p1\"\n \"p2\"\n", "p1,\np2,\n,\n",
		"MRN\np1\np2\n", "p1\npatient_id\np2\npatient_id\n", "sep=;\nid;Patient ID\n1;p1\n;\n2;p2\n",
		"patient_id;name;address\np1;Doe, J;Weg 1, Bonn, DE\np2;Roe, A;Weg 2, Bonn, DE\n", "note,patient_id\n\"a;b;c;d\",p1\ne;f;g,p2\n",
		"Withdrawn in March, 2026\n\npatient_id,name\np1,\"Doe, J\"\np2\n",
		require.Value(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("date\tPATIENT_ID\r\n\tp1\r\n2026\tp2\r\n")),
		require.Value(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String("p1\np2\n")),
	} {
		if patientIDs, err := ReadPatientIDs(strings.NewReader(list)); err != nil || !slices.Equal(patientIDs, []string{"p1", "p2"}) {
			t.Errorf("%q gives %q and %v, expected p1 and p2", list, patientIDs, err)
		}
	}
}

func TestAmbiguousPatientListsAreRefused(t *testing.T) {
	for list, cause := range map[string]string{
		"p1,p2\n": "line 1 has 2 values", "patient_id\np1;p2\n": "line 2 has 2 values", "id,mrn\n1,p1\n": "line 1 has 2 values",
		"patient_id,name\n,Doe\n": "line 2 has no patient_id", "\"p1\np2\n": "quoted", "p\x001\x00": "not text",
	} {
		_, err := ReadPatientIDs(strings.NewReader(list))
		require.ErrorContains(t, err, cause)
	}
}

func TestIDsWithSpacesAboveTheHeaderAreNoTitle(t *testing.T) {
	for list, expected := range map[string][]string{
		"943 476 5919\npatient_id\np2\n":                       {"943 476 5919", "p2"},
		"Export 2026-03-01\nMRN 17\npatient_id\nMRN 2048\n":    {"MRN 17", "MRN 2048"},
		"Withdrawn patients\npatient_id\n943 476 5919\n":       {"943 476 5919"},
		"Withdrawals 2026\nPatient ID,date\nMRN-17,1.3.2026\n": {"MRN-17"},
	} {
		if patientIDs, err := ReadPatientIDs(strings.NewReader(list)); err != nil || !slices.Equal(patientIDs, expected) {
			t.Errorf("%q gives %q and %v, expected %q", list, patientIDs, err, expected)
		}
	}
	// These tables were sorted together with their header.
	for _, list := range []string{"943 476 5919,Doe\npatient_id,name\n943 476 5920,Roe\n", "Ann Doe,p1\nName,Patient ID\nZoe Roe,p2\n"} {
		_, err := ReadPatientIDs(strings.NewReader(list))
		require.ErrorContains(t, err, "line 1 has 2 values")
	}
}

func TestTitleCanHaveADateInTheIDColumn(t *testing.T) {
	for list, expected := range map[string][]string{
		"Withdrawal list,2026-01-10\nName,Patient ID\nAnn Doe,p1\n":       {"p1"},
		"Exported on,10.1.2026 12:00:05\nName,Patient ID\nAnn Doe,1234\n": {"1234"},
		"2026-01-10 12:00\npatient_id\n943 476 5919\n":                    {"943 476 5919"},
	} {
		if patientIDs, err := ReadPatientIDs(strings.NewReader(list)); err != nil || !slices.Equal(patientIDs, expected) {
			t.Errorf("%q gives %q and %v, expected %q", list, patientIDs, err, expected)
		}
	}
	_, err := ReadPatientIDs(strings.NewReader("Ann Doe,2026-01-10\nName,Patient ID\nZoe Roe,2026-41-77\n"))
	require.ErrorContains(t, err, "line 1 has 2 values")
}
