package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/durable"
)

// NetworkFileName is the name that generated network files have.
const NetworkFileName = "network.toml"

// DefinitionFileNames are the names of the copies of TherapiesFile, OncoTreeFile,
// GeneAliasesFile and RegimensFile beside a generated network file.
var DefinitionFileNames = [...]string{"therapies.txt", "oncotree.json", "gene-aliases.csv", "regimens.toml"}

// Indexes in DefinitionFileNames.
const (
	GeneAliasesIndex = 2
	RegimensIndex    = definition.RegimensIndex
)

func (n *Network) getDefinitionPaths() []*string {
	return []*string{&n.TherapiesFile, &n.OncoTreeFile, &n.GeneAliasesFile, &n.RegimensFile}
}

// findDefinitionFiles sets each empty definition path whose standard file exists in directory.
func (n *Network) findDefinitionFiles(directory string) error {
	directory, err := filepath.Abs(directory)
	for index, path := range n.getDefinitionPaths() {
		standardPath := filepath.Join(directory, DefinitionFileNames[index])
		if _, statErr := os.Stat(standardPath); *path == "" && statErr == nil {
			*path = standardPath
		}
	}
	return err
}

// CheckDefinitionFileNames returns an error unless each definition file of a
// loaded network has its standard name, which is the only one that nodes receive.
func (n *Network) CheckDefinitionFileNames(directory string) error {
	for index, path := range n.getDefinitionPaths() {
		if expected, err := filepath.Abs(filepath.Join(directory, DefinitionFileNames[index])); *path != "" && *path != expected {
			return errors.Join(fmt.Errorf("%s must be stored as %s to reach the nodes", *path, expected), err)
		}
	}
	return nil
}

// CopyDefinitionFiles validates the definition's files and copies all or none of them into directory.
func (n *Network) CopyDefinitionFiles(directory string) error {
	if _, err := n.Definition(); err != nil {
		return err
	}
	var batch durable.Batch
	defer batch.Discard()
	for index, path := range n.getDefinitionPaths() {
		if *path == "" {
			continue
		}
		data, err := os.ReadFile(*path)
		if err != nil {
			return err
		}
		if err := batch.Stage(filepath.Join(directory, DefinitionFileNames[index]), data, 0o644); err != nil {
			return err
		}
	}
	return batch.Commit()
}

// UseCopiedDefinitionFiles points each definition file that is set at its copy
// beside the network file.
func (n *Network) UseCopiedDefinitionFiles() {
	for index, path := range n.getDefinitionPaths() {
		if *path != "" {
			*path = DefinitionFileNames[index]
		}
	}
}

// DefinitionFiles holds the contents of the files of DefinitionFileNames. Nil selects the built-in one.
type DefinitionFiles [len(DefinitionFileNames)][]byte

// ReadDefinitionFiles reads the files that the network names.
func (n *Network) ReadDefinitionFiles() (files DefinitionFiles, err error) {
	for index, path := range n.getDefinitionPaths() {
		if *path == "" {
			continue
		}
		if files[index], err = os.ReadFile(*path); err != nil {
			return files, fmt.Errorf("load the network's definition: %w", err)
		}
	}
	return files, nil
}

// Definition loads the therapies and the vocabulary that the network names.
func (n *Network) Definition() (*definition.Definition, error) {
	files, err := n.ReadDefinitionFiles()
	if err != nil {
		return nil, err
	}
	return n.ParseDefinition(files)
}

// ParseDefinition returns the definition of files. Its errors cite the network's file names.
func (n *Network) ParseDefinition(files DefinitionFiles) (*definition.Definition, error) {
	return definition.Parse(files, [...]string{n.TherapiesFile, n.OncoTreeFile, n.GeneAliasesFile, n.RegimensFile}, cmp.Or(n.DefaultEndpoint, profile.EndpointResponse))
}
