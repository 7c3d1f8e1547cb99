package config

import (
	"errors"
	"fmt"
	"net/url"
	"time"
)

// RefreshFileName is the name of the Refresh file, in the directory of the site's node.toml.
const RefreshFileName = "refresh.toml"

// Refresh configures `oncopool site refresh`. It is a file of its own, so an error in it cannot stop the site.
type Refresh struct {
	Version int `toml:"version"`
	// Exactly one of File, Command and FHIR is the source of the export.
	File    string          `toml:"file"`
	Command []string        `toml:"command"`
	FHIR    *BulkDataServer `toml:"fhir"`
	// Format is that of `oncopool site import --format`.
	Format string `toml:"format"`
	// MappingFile is created or extended with the review items of each export.
	MappingFile     string `toml:"mapping_file"`
	BackupDir       string `toml:"backup_dir"`
	KeptBackupCount int    `toml:"kept_backup_count"`
	// Timeout limits the time in which the source delivers the export.
	Timeout Duration `toml:"timeout"`
	// SettleTime is how long File must be unmodified before its writer is assumed to have finished.
	SettleTime Duration `toml:"settle_time"`
	// WorkingDirectory holds the file. Command runs in it.
	WorkingDirectory string `toml:"-"`
}

// BulkDataServer is a FHIR Bulk Data server, and the site's registration as a SMART backend service.
type BulkDataServer struct {
	ExportURL string `toml:"export_url"`
	TokenURL  string `toml:"token_url"`
	ClientID  string `toml:"client_id"`
	// KeyFile holds an RSA or P-384 private key in PEM format.
	KeyFile string `toml:"key_file"`
	// KeyID is the key's thumbprint (RFC 7638) if it is empty.
	KeyID string `toml:"key_id"`
	Scope string `toml:"scope"`
	// CAFile holds PEM certificates that are trusted in addition to the system's.
	CAFile string `toml:"ca_file"`
}

// LoadRefresh reads and validates a Refresh file.
func LoadRefresh(path string) (*Refresh, error) {
	refresh := &Refresh{MappingFile: "mapping.toml", KeptBackupCount: 12, Timeout: Duration(24 * time.Hour), SettleTime: Duration(time.Minute), WorkingDirectory: "."}
	return refresh, loadFile(path, refresh)
}

func (r *Refresh) getPaths() []*string {
	paths := []*string{&r.File, &r.MappingFile, &r.BackupDir, &r.WorkingDirectory}
	if r.FHIR != nil {
		paths = append(paths, &r.FHIR.KeyFile, &r.FHIR.CAFile)
	}
	return paths
}

// Validate reports every invalid setting.
func (r *Refresh) Validate() error {
	problems := []error{validateVersion(r.Version), requireValue("mapping_file", r.MappingFile), requireValue("backup_dir", r.BackupDir)}
	sourceCount := 0
	for _, isSet := range []bool{r.File != "", len(r.Command) > 0, r.FHIR != nil} {
		if isSet {
			sourceCount++
		}
	}
	if sourceCount != 1 {
		problems = append(problems, fmt.Errorf("%d of file, command and [fhir] are set, expected exactly 1", sourceCount))
	}
	if r.KeptBackupCount < 1 {
		problems = append(problems, fmt.Errorf("kept_backup_count %d must be at least 1", r.KeptBackupCount))
	}
	if r.Timeout <= 0 {
		problems = append(problems, errors.New("timeout must be positive"))
	}
	if r.SettleTime <= 0 {
		problems = append(problems, errors.New("settle_time must be positive"))
	}
	if server := r.FHIR; server != nil {
		problems = append(problems, validateHTTPSURL("fhir.export_url", server.ExportURL), validateHTTPSURL("fhir.token_url", server.TokenURL),
			requireValue("fhir.client_id", server.ClientID), requireValue("fhir.key_file", server.KeyFile))
	}
	return errors.Join(problems...)
}

func validateHTTPSURL(key, value string) error {
	parsed, err := url.Parse(value)
	if err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return fmt.Errorf("%s %q must be an https URL", key, value)
	}
	return nil
}
