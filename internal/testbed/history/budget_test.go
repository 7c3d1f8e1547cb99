package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func writeTrace(t testing.TB, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "releases.txt")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestCheckBudget(t *testing.T) {
	first, second := "s1 01"+strings.Repeat("00", 15)+" 3\n", "s1 02"+strings.Repeat("00", 15)+" 7\n"
	// Both coordinators received the first packet, which costs 10 once; the second costs 4.
	sent, err := ReadReleaseTraces([]string{writeTrace(t, first), writeTrace(t, first+second)})
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		reported SiteBudget
		expected string
	}{
		"exactly spent":    {SiteBudget{[]Budget{{14, 10}, {14, 14}}, map[[16]byte]bool{{1}: true, {2}: true}}, ""},
		"over the limit":   {SiteBudget{[]Budget{{13, 14}}, nil}, "the limit is 13"},
		"forgotten charge": {SiteBudget{[]Budget{{99, 13}}, nil}, "spent is 13"},
		"refund":           {SiteBudget{[]Budget{{99, 20}, {99, 15}}, nil}, "decreased from 20 to 15"},
		"unlogged packet":  {SiteBudget{[]Budget{{99, 14}}, map[[16]byte]bool{{1}: true}}, "not in the site's log"},
	} {
		t.Run(name, func(t *testing.T) {
			violations := NewViolations()
			CheckBudget("s1", sent, test.reported, violations)
			requireViolation(t, violations, test.expected)
		})
	}
}

func FuzzReadReleaseTraces(f *testing.F) {
	f.Add("s1 " + strings.Repeat("ab", 16) + " 3\n")
	f.Add("s1 " + strings.Repeat("ab", 16) + " 0\n")
	f.Add("s1 ab 3")
	f.Fuzz(func(t *testing.T, content string) {
		sent, _ := ReadReleaseTraces([]string{writeTrace(t, content)})
		for site, packets := range sent {
			if cost := sent.ComputeCost(site); cost > uint64(costNumerator*len(packets)) {
				t.Errorf("%d packets cost %d points", len(packets), cost)
			}
		}
	})
}
