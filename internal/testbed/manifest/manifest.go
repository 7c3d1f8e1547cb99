// Package manifest reads and writes cluster.json, the description of a running
// local cluster.
package manifest

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/google/renameio/v2"

	"tolvera.example/oncopool/internal/platform/durable"
)

// FileName is the manifest's name inside the cluster directory.
const FileName = "cluster.json"

const formatVersion = 1

// Values of Node.Role.
const (
	RoleSite        = "site"
	RoleCoordinator = "coordinator"
	RoleStore       = "store"
)

// Manifest is the content of cluster.json. Its paths are absolute.
type Manifest struct {
	Version int    `json:"version"`
	Tokens  Tokens `json:"tokens"`
	Nodes   []Node `json:"nodes"`
	// Unrecovered names the nodes that did not become ready on a resume.
	Unrecovered []string `json:"unrecovered,omitempty"`
	NetworkFile string   `json:"network_file"`
	// CAFile is the certificate that signs https API URLs.
	CAFile string `json:"ca_file"`
	// OperatorCredentialsDir holds credentials with the operator role.
	OperatorCredentialsDir string `json:"operator_credentials_dir"`
	// CasesDir holds REGION/SITE.csv.
	CasesDir string `json:"cases_dir"`
	// Synthetic is nil for a cluster that was created from case files.
	Synthetic *Synthetic `json:"synthetic,omitempty"`
	// RequesterTokens belong to distinct clinicians, to whom the requester limits apply.
	RequesterTokens []string `json:"requester_tokens,omitempty"`
}

// Tokens holds one bearer token per role.
type Tokens struct {
	Clinician string `json:"clinician"`
	Auditor   string `json:"auditor"`
}

// Synthetic holds the parameters that the cases were generated from.
type Synthetic struct {
	SiteCount      int    `json:"site_count"`
	RegionCount    int    `json:"region_count"`
	Seed           uint64 `json:"seed"`
	MaxCaseCount   int    `json:"max_case_count,omitempty"`
	HasTestResults bool   `json:"has_test_results,omitempty"`
	HasDensePanel  bool   `json:"has_dense_panel,omitempty"`
}

// Node describes one process.
type Node struct {
	Name   string `json:"name"`
	Role   string `json:"role"`
	Region string `json:"region"`
	// Host is set in a cluster that spans several hosts.
	Host string `json:"host,omitempty"`
	// PID is 0 for a node that is offline or runs on another host.
	PID        int      `json:"pid"`
	Command    []string `json:"command"`
	ConfigFile string   `json:"config_file"`
	DataDir    string   `json:"data_dir"`
	LogFile    string   `json:"log_file"`
	AdminURL   string   `json:"admin_url"`
	APIURL     string   `json:"api_url,omitempty"`
	// Offline marks a site that was stopped on purpose after it registered.
	Offline bool `json:"offline,omitempty"`
}

// Read loads the manifest of the cluster in directory.
func Read(directory string) (*Manifest, error) {
	manifest := &Manifest{}
	err := durable.ReadJSON(filepath.Join(directory, FileName), formatVersion, manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; `oncopool cluster up --dir %s` writes it once the cluster is ready", err, directory)
	}
	if err != nil {
		return nil, err
	}
	return manifest, nil
}

// Write stores the manifest in directory atomically. Only the owner can read
// it, because it holds tokens.
func (m *Manifest) Write(directory string) error {
	m.Version = formatVersion
	data, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, FileName), append(data, '\n'), 0o600)
}

// ListNodes returns the nodes that have role.
func (m *Manifest) ListNodes(role string) []Node {
	var nodes []Node
	for _, node := range m.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListAPIURLs returns the API URL of every coordinator.
func (m *Manifest) ListAPIURLs() []string {
	var urls []string
	for _, node := range m.ListNodes(RoleCoordinator) {
		urls = append(urls, node.APIURL)
	}
	return urls
}
