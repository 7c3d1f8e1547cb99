package site

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/versions"
)

func TestSiteWithoutCasesEnrolsAndAbstains(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t)
	n.importCases(formatCases())
	n.startSite()
	if reply := n.askProfile(getGroupKey(0)); reply.State != evidence.Abstained {
		t.Errorf("reply is %+v, expected an abstention", reply)
	}
	n.importCases(formatCases())
	n.importCases(formatCases(5))
	n.expectPatientCount(getGroupKey(0), 5)
}

func TestRefreshThatEmptiesASiteIsRefused(t *testing.T) {
	t.Parallel()
	for _, patientCount := range []int{1, 20} {
		n := newTestNetwork(t)
		n.importCases(formatCases(patientCount))
		if _, err := n.tryImport(formatCases(), versions.ImportOptions{}); !errors.Is(err, versions.ErrMassRemoval) {
			t.Errorf("emptying a site of %d patients returned %v, expected ErrMassRemoval", patientCount, err)
		}
	}
}
