package definition

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// Files holds the contents of a network's therapies, OncoTree, gene alias and regimens files, in that order. Nil selects the built-in one.
type Files = [4][]byte

// RegimensIndex is the index of the regimens file in Files.
const RegimensIndex = 3

// Paths holds the path of each of Files.
type Paths = [len(Files{})]string

// Parse returns the definition of files. Its errors cite paths, which has the same order.
func Parse(files Files, paths Paths, defaultEndpoint profile.Endpoint) (*Definition, error) {
	var readers [len(files)]io.Reader
	for index, data := range files {
		if data != nil {
			readers[index] = bytes.NewReader(data)
		}
	}
	terms, err := vocabulary.LoadVocabulary(readers[1], readers[2])
	if err != nil {
		return nil, fmt.Errorf("oncotree_file %q, gene_aliases_file %q: %w", paths[1], paths[2], err)
	}
	therapies := eligibility.DefaultTherapies()
	if readers[0] != nil {
		if therapies, err = eligibility.ParseTherapies(readers[0]); err != nil {
			return nil, fmt.Errorf("therapies_file %q: %w", paths[0], err)
		}
	}
	digest := computeRulesDigest(files)
	for index := range therapies {
		therapies[index].FilesDigest = digest
	}
	parsed := NewDefinition(therapies, terms, defaultEndpoint)
	parsed.Files = files
	if files[RegimensIndex] != nil {
		if parsed.OwnRegimens, err = regimen.Parse(files[RegimensIndex], terms); err != nil {
			return nil, fmt.Errorf("regimens_file %q: %w", paths[RegimensIndex], err)
		}
	}
	return parsed, nil
}

// computeRulesDigest returns 16 hexadecimal digits for the therapies, OncoTree and regimens files, or "" if all three are built in.
func computeRulesDigest(files Files) string {
	therapies, tree, regimens := files[0], files[1], files[RegimensIndex]
	if therapies == nil && tree == nil && regimens == nil {
		return ""
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %s%s%s", len(therapies), len(tree), therapies, tree, regimens))
	return hex.EncodeToString(digest[:8])
}
