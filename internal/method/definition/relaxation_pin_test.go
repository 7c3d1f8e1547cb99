package definition

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/require"
)

// Reading a consultation from before method 6 derives its steps again, so no change of the rules may alter them.
// The digest is that of the last release with such consultations.
func TestRelaxationsAreThoseOfTheSavedConsultations(t *testing.T) {
	const expectedDigest = "01d7f755f7fe1b0a"
	tumors := []string{
		"LUAD EGFR:L858R EGFR:T790M KRAS:G12C RET:fusion MET:amp CD274:high TP53:R273H",
		"IDC ER:positive ERBB2:low ERBB2:L755S ESR1:D538G PIK3CA:H1047R BRCA2:truncating",
		"IDC ER:negative ERBB2:positive TP53:R175H TMB:high",
		"COAD KRAS:G12C BRAF:V600E MSI:high ERBB2:amp",
		"PRAD BRCA2:loss ATM:truncating PTEN:loss",
		"IHCH FGFR2:fusion IDH1:R132C",
	}
	therapies := []string{"FOLFOX", "adjuvant letrozole", "pembrolizumab", "osimertinib", "sotorasib", "trastuzumab"}
	d := DefaultDefinition()
	random := rand.New(rand.NewPCG(1, 2))
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	digest := sha256.New()
	for range 600 {
		tumor := strings.Fields(choose(tumors...))
		p := profile.Profile{
			CancerType: tumor[0], Stage: choose("", "IV"), Line: random.IntN(profile.MaxLine + 1),
			ECOG: choose("", "", profile.ECOGHigh), TherapyLevel: choose("", profile.LevelRegimen),
		}
		for range random.IntN(4) {
			p.Biomarkers = append(p.Biomarkers, profile.SplitBiomarker(choose(tumor[1:]...)))
		}
		for range random.IntN(3) {
			p.PriorTherapies = append(p.PriorTherapies, choose(therapies...))
		}
		steps := d.ListRelaxations(require.Value(d.NormalizeReport(p, nil)))
		require.NoError(t, json.NewEncoder(digest).Encode(steps))
	}
	require.Equal(t, fmt.Sprintf("%.8x", digest.Sum(nil)), expectedDigest)
}
