package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"tolvera.example/oncopool/internal/identity/pki"
)

// localBackupKeyFileName holds the key of a node that has received none from the authority.
// It is a separate file, so that the authority's key does not replace it later.
const localBackupKeyFileName = pki.BackupKeyFileName + "-local"

// selectBackupSecret returns the authority's backup key, which a new host receives again when it enrols.
// Without one it returns the node's own key, which it creates on first use, and asks for a copy on warnings.
func selectBackupSecret(credentialsDirectory string, warnings io.Writer) ([]byte, error) {
	if key, err := pki.ReadSharedKey(filepath.Join(credentialsDirectory, pki.BackupKeyFileName)); key != nil || err != nil {
		return key, err
	}
	path := filepath.Join(credentialsDirectory, localBackupKeyFileName)
	_, _ = fmt.Fprintf(warnings, "This node has no backup key from the authority. A restore needs %s: keep a copy off this host, apart from the backup.\n", path)
	if key, err := pki.ReadSharedKey(path); key != nil || err != nil {
		return key, err
	}
	key := make([]byte, pki.SharedKeySize)
	_, _ = rand.Read(key)
	return key, pki.WriteSharedKey(path, key)
}

// readBackupSecrets returns the key in keyFile, or else every key that the node has had.
func readBackupSecrets(credentialsDirectory, keyFile string) ([][]byte, error) {
	if keyFile != "" {
		key, err := os.ReadFile(keyFile)
		return [][]byte{key}, err
	}
	entries, err := os.ReadDir(credentialsDirectory)
	var keys [][]byte
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), pki.BackupKeyFileName) {
			key, readErr := os.ReadFile(filepath.Join(credentialsDirectory, entry.Name()))
			keys, err = append(keys, key), errors.Join(err, readErr)
		}
	}
	return keys, err
}
