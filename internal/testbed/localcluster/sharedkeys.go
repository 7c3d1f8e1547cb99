package localcluster

import (
	"errors"
	"path/filepath"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// distributeSharedKeys gives every node the keys that an authority would send it.
func (p *plan) distributeSharedKeys(directory string) error {
	root, err := pki.LoadAuthority(filepath.Join(directory, rootKeyFileName))
	if err != nil {
		return err
	}
	catalogKey, catalogErr := root.DeriveCatalogKey()
	backupKey, backupErr := root.DeriveBackupKey()
	if err := errors.Join(catalogErr, backupErr); err != nil {
		return err
	}
	return p.forEachNode(func(node *plannedNode) error {
		credentialsDir := getNodePath(directory, node.Name, credentialsDirName)
		switch node.Role {
		case manifest.RoleSite:
			return pki.WriteCatalogKey(credentialsDir, catalogKey)
		case manifest.RoleStore:
			return pki.WriteBackupKey(credentialsDir, backupKey)
		default:
			return nil
		}
	})
}
