package config

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/testbed/require"
)

const validSite = `version = 1
name = "st-mary"
region = "north"
network_file = "../network.toml"
credentials_dir = "/etc/oncopool/credentials"
data_dir = "data"
admin_address = "127.0.0.1:9464"
secret_file = "secret"
`

func writeTestFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestLoadSiteResolvesPathsAndDefaults(t *testing.T) {
	for name, content := range map[string]string{
		"plain":            validSite,
		"saved with a BOM": "\ufeff" + strings.ReplaceAll(validSite, "\n", "\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			path := writeTestFile(t, "site.toml", content)
			site, err := LoadSite(path)
			if err != nil {
				t.Fatal(err)
			}
			directory := filepath.Dir(path)
			actual := []string{site.NetworkFile, site.CredentialsDir, site.DataDir, site.SecretFile}
			expected := []string{
				filepath.Join(filepath.Dir(directory), "network.toml"), "/etc/oncopool/credentials",
				filepath.Join(directory, "data"), filepath.Join(directory, "secret"),
			}
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("paths = %q; expected %q", actual, expected)
			}
			if site.Floor != MinFloor || site.BudgetLimit != nil || site.StartEnabled || site.Faults != nil {
				t.Errorf("defaults = %+v", site)
			}
		})
	}
}

func TestLoadSiteNamesTheInvalidSetting(t *testing.T) {
	for expected, content := range map[string]string{
		`line 9: unknown key "flor"`:                               validSite + "flor = 5\n",
		`a site's node.toml: line 9: unknown key "listen_address"`: validSite + "listen_address = \":7200\"\n",
		`unknown key "faults.stall"`:                               validSite + "[faults]\nstall = 1\n",
		"floor 2 must be at least 3":                               validSite + "floor = 2\n",
		"budget_limit -1":                                          validSite + "budget_limit = -1\n",
		"line 9":                                                   validSite + "floor = \"five\"\n",
		`"5 minutes" is not`:                                       validSite + "[faults]\nstall_duration = \"5 minutes\"\n",
		"faults.stall_probability NaN":                             validSite + "[faults]\nstall_probability = nan\n",
		"proxy URL must have the form":                             validSite + "proxy_url = \"socks5://user:hunter2@proxy:1080\"\n",
		"version is 2":                                             strings.Replace(validSite, "version = 1", "version = 2", 1),
		`name "../x"`:                                              strings.Replace(validSite, "st-mary", "../x", 1),
		`admin_address "127.0.0.1:99999" must`:                     strings.Replace(validSite, "9464", "99999", 1),
		"data_dir is required":                                     strings.Replace(validSite, `"data"`, `""`, 1),
	} {
		t.Run(expected, func(t *testing.T) {
			_, err := LoadSite(writeTestFile(t, "site.toml", content))
			require.ErrorContains(t, err, expected)
			if strings.Contains(err.Error(), "hunter2") {
				t.Errorf("the error reveals the proxy password: %v", err)
			}
		})
	}
}

func TestWriteFileRoundTrips(t *testing.T) {
	directory := t.TempDir()
	budget := int64(0)
	expected := &Site{Floor: 5, BudgetLimit: &budget, SecretFile: "/secret", Node: Node{
		Version: FormatVersion, Name: "a", Region: "b", NetworkFile: "/n", CredentialsDir: "/c", DataDir: "/d", AdminAddress: ":1", LogLevel: -4,
		Faults: &Faults{StallProbability: 0.5, RoundTrips: map[string]Duration{"r.1-c0": Duration(80 * time.Millisecond)}},
	}}
	path := filepath.Join(directory, "site.toml")
	if err := WriteFile(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := LoadSite(path); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("LoadSite = %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestCreateSecretNeverReplacesTheSecret(t *testing.T) {
	site := &Site{SecretFile: filepath.Join(t.TempDir(), "secret")}
	var secrets [2][]byte
	for index := range secrets {
		err := site.CreateSecret()
		if err == nil {
			secrets[index], err = site.ReadSecret()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(secrets[0], secrets[1]) || bytes.Equal(secrets[0], make([]byte, secretSize)) {
		t.Errorf("secrets = %x", secrets)
	}
	_, err := (&Site{SecretFile: writeTestFile(t, "secret", "short")}).ReadSecret()
	require.ErrorContains(t, err, "has 5 bytes")
}

func newValidNetwork() *Network {
	return &Network{
		Version: FormatVersion, Name: "pool",
		Regions: []Region{{Name: "north", Coordinators: []CoordinatorPeer{{Name: "c0", Address: "c0:1", APIURL: "https://c0"}}}},
		Stores:  []StorePeer{{"s0", "north", "s0:1"}, {"s1", "north", "s1:1"}, {"s2", "north", "s2:1"}},
	}
}

func TestNetworkValidation(t *testing.T) {
	validate := func(network *Network) error {
		if err := network.Validate(); err != nil {
			return err
		}
		return network.ValidateComplete()
	}
	if err := validate(newValidNetwork()); err != nil {
		t.Fatal(err)
	}
	for expected, damage := range map[string]func(*Network){
		`node name "c0" is listed twice`: func(n *Network) { n.Stores[0].Name = "c0" },
		`address "c0:1" is listed twice`: func(n *Network) { n.Stores[0].Address = "c0:1" },
		`backup_region "north"`:          func(n *Network) { n.Regions[0].BackupRegion = "north" },
		`backup_region "south"`:          func(n *Network) { n.Regions[0].BackupRegion = "south" },
		`api_url "c0:443"`:               func(n *Network) { n.Regions[0].Coordinators[0].APIURL = "c0:443" },
		"lists 2 store nodes":            func(n *Network) { n.Stores = n.Stores[:2] },
		"lists no coordinator":           func(n *Network) { n.Regions[0].Coordinators = nil },
	} {
		network := newValidNetwork()
		damage(network)
		require.ErrorContains(t, validate(network), expected)
	}
}

func TestDefinitionFilesAreCopied(t *testing.T) {
	network, directory := newValidNetwork(), t.TempDir()
	network.TherapiesFile = writeTestFile(t, "mine.txt", "gemcitabine\nerlotinib EGFR\n")
	if err := network.CopyDefinitionFiles(directory); err != nil {
		t.Fatal(err)
	}
	network.UseCopiedDefinitionFiles()
	path := filepath.Join(directory, NetworkFileName)
	if err := WriteFile(path, network); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadNetwork(path)
	if err != nil {
		t.Fatal(err)
	}
	definition, err := loaded.Definition()
	if err != nil || len(definition.Therapies) != 2 || definition.Therapies[1].Name != "erlotinib" {
		t.Fatalf("Definition = %+v, %v", definition, err)
	}
}

func TestIsLoopbackAddress(t *testing.T) {
	for address, expected := range map[string]bool{
		"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true, ":1": false, "0.0.0.0:1": false, "localhost.example:1": false, "127.0.0.1": false,
	} {
		if IsLoopbackAddress(address) != expected {
			t.Errorf("IsLoopbackAddress(%q) != %v", address, expected)
		}
	}
}
