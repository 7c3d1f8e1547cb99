package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOfficerPageOfTheManualLoadsAndUnsafeOnesDoNot(t *testing.T) {
	_, table, _ := strings.Cut(string(require.Value(os.ReadFile("../../../docs/officer-page.md"))), "```toml\n")
	table, _, _ = strings.Cut(table, "```")
	path := filepath.Join(t.TempDir(), "node.toml")
	load := func(table string) (*Site, error) {
		const site = "version = 1\nname = 's'\nregion = 'r'\nnetwork_file = 'n'\ncredentials_dir = 'c'\ndata_dir = 'd'\nadmin_address = ':1'\nsecret_file = 'k'\n"
		require.NoError(t, os.WriteFile(path, []byte(site+table), 0o600))
		return LoadSite(path)
	}
	page := require.Value(load(table)).OfficerPage
	if page.KeyFile != filepath.Join(filepath.Dir(path), "page.key") || !page.IsOfficer("Privacy.Officer@st-mary.example") || page.IsOfficer("privacy.officer@\u017Ft-mary.example") {
		t.Errorf("got %+v", page)
	}
	if page.SubjectClaim = ""; page.IsOfficer("Privacy.Officer@st-mary.example") {
		t.Error("an opaque subject matches in another letter case")
	}
	for _, test := range []struct{ original, replacement, expected string }{
		{"certificate_file = \"page.crt\"\nkey_file = \"page.key\"", "", "only a loopback address"},
		{"https://oncopool", "http://oncopool", "public_url"},
		{"example:8443", "example:8443/privacy", "only a scheme"},
		{"https://sso", "http://sso", "provider_url"},
		{`"privacy.officer@st-mary.example"`, "", "at least one person"},
	} {
		if _, err := load(strings.Replace(table, test.original, test.replacement, 1)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%+v: got %v", test, err)
		}
	}
}
