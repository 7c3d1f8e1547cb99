package authority

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

// snapshot is what the service hands out, as of one reading of the directory.
type snapshot struct {
	registry       *registry
	revocations    []byte
	catalogKey     []byte
	backupKey      []byte
	files          map[string][]byte
	filesDigest    string
	isStoreFounded bool
	// filesError says why the files are withheld: nodes could not start with them.
	filesError error
}

// readSnapshot reuses what has not changed since previous, which may be nil.
func (d *Directory) readSnapshot(previous *snapshot) (*snapshot, error) {
	state, err := d.readRegistry()
	if err != nil {
		return nil, err
	}
	current := &snapshot{registry: state, files: map[string][]byte{}, isStoreFounded: IsStoreFounded(d.path)}
	if current.catalogKey, err = d.root.DeriveCatalogKey(); err != nil {
		return nil, err
	}
	if current.backupKey, err = d.root.DeriveBackupKey(); err != nil {
		return nil, err
	}
	if previous != nil && previous.registry.RevocationNumber == state.RevocationNumber {
		current.revocations = previous.revocations
	} else if current.revocations, err = d.root.SignRevocations(state.RevocationNumber, state.RevokedIDs); err != nil {
		return nil, err
	}
	for _, name := range listSharedFileNames() {
		data, err := os.ReadFile(filepath.Join(d.path, name))
		if err == nil {
			current.files[name] = data
		} else if !errors.Is(err, fs.ErrNotExist) {
			current.filesError = err
			return current, nil
		}
	}
	encoded, _ := json.Marshal(current.files)
	current.filesDigest = computeDigest(string(encoded))
	// A failure is not reused, because the validation reads the files again, and a read can fail once.
	if previous == nil || previous.filesDigest != current.filesDigest || previous.filesError != nil {
		current.filesError = d.ValidateSharedFiles()
	}
	return current, nil
}

// listSharedFileNames returns the network file last, after the files that it names.
func listSharedFileNames() []string {
	return append(config.DefinitionFileNames[:], config.NetworkFileName)
}

// ValidateSharedFiles returns why the service would withhold the shared files, or nil.
func (d *Directory) ValidateSharedFiles() error {
	network, err := config.LoadNetwork(d.GetNetworkFile())
	if err != nil {
		return err
	}
	_, err = network.Definition()
	return errors.Join(err, network.ValidateComplete(), network.CheckDefinitionFileNames(d.path))
}

// buildUpdate returns what the holder of certificate lacks. A revoked node gets
// only the revocation list, from which it learns that it is revoked.
func (s *snapshot) buildUpdate(certificate *x509.Certificate, held updateRequest) *update {
	result := &update{RevocationNumber: s.registry.RevocationNumber}
	if held.RevocationNumber < s.registry.RevocationNumber {
		result.Revocations = s.revocations
	}
	if s.registry.RevokedIDs.Contains(pki.GetEnrolmentID(certificate)) {
		return result
	}
	if identity, err := pki.ParseIdentity(certificate); err == nil && identity.Role == transport.RoleSite {
		result.CatalogKey = s.catalogKey
	} else if err == nil && identity.Role == transport.RoleStore {
		result.BackupKey, result.IsStoreFounded = s.backupKey, s.isStoreFounded
	}
	if s.filesError == nil && held.FilesDigest != s.filesDigest {
		result.Files, result.FilesDigest = s.files, s.filesDigest
	}
	return result
}
