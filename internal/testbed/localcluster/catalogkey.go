package localcluster

import (
	"path/filepath"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// distributeCatalogKey gives every site the key that an authority would send it.
func (p *plan) distributeCatalogKey(directory string) error {
	root, err := pki.LoadAuthority(filepath.Join(directory, rootKeyFileName))
	if err != nil {
		return err
	}
	key, err := root.DeriveCatalogKey()
	if err != nil {
		return err
	}
	return p.forEachNode(func(node *plannedNode) error {
		if node.Role != manifest.RoleSite {
			return nil
		}
		return pki.WriteCatalogKey(getNodePath(directory, node.Name, credentialsDirName), key)
	})
}
