package disclosure

import (
	"bytes"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/cohort"
)

// A file of format 2 is format2Header, a gob stream without a cohort.Source, and the SHA-256
// of both. It was written as plaintext.
const format2Header = "oncopool evidence 2\n"

// ErrUnknownTherapies means that a version cannot be rebuilt, because its therapy list is unknown.
var ErrUnknownTherapies = errors.New("the evidence was imported by an earlier release under another therapy list: import the export again")

// format2Definition is the text whose SHA-256 was the digest of the default definition in format 2.
//
//go:embed format2_definition.txt
var format2Definition string

// EncryptFile encrypts the evidence file at path in place if it is plaintext.
func EncryptFile(path string, key []byte) error {
	return durable.ReadChecked(path, func(file *durable.CheckedFile) error {
		if !hasHeader(file, format2Header) {
			return nil
		}
		return writeEncrypted(path, key, func(output io.Writer) error {
			_, err := io.Copy(output, io.NewSectionReader(file, 0, file.Size()))
			return err
		})
	})
}

func verifyFormat2Checksum(file *io.SectionReader) error {
	stream, actual, expected := io.NewSectionReader(file, 0, file.Size()), sha256.New(), make([]byte, sha256.Size)
	if _, err := io.CopyN(actual, stream, file.Size()-sha256.Size); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, expected); err != nil {
		return err
	}
	if !bytes.Equal(actual.Sum(nil), expected) {
		return errors.New("checksum mismatch")
	}
	return nil
}

// upgradeFormat2 drops the tallies, which have another layout. Matching gives the same counts.
func (s *storedVersion) upgradeFormat2() {
	s.Table.UpgradeFormat2()
	s.Tallies, s.Format2TherapyCount, s.Format2GenerationCount = recordTable{}, len(s.Table.TargetGenes), len(s.Numbers)
}

func (s *storedVersion) isFormat2() bool { return len(s.Table.TherapyNames) == 0 }

// getNamedTable returns the version's table, with the result of findFormat2Therapies if it lacks therapy names.
func (s *storedVersion) getNamedTable(definition *definition.Definition) *cohort.Table {
	table := *s.Table
	if s.isFormat2() {
		table.TherapyNames = s.findFormat2Therapies(definition)
	}
	return &table
}

// findFormat2Therapies returns the names of the version's therapies, or nil if they are neither the default
// list nor that of definition. Format 2 stored only their target genes and the definition's digest.
func (s *storedVersion) findFormat2Therapies(networkDefinition *definition.Definition) []string {
	configured := "version 1\n"
	for _, therapy := range networkDefinition.Therapies {
		configured += fmt.Sprintln("therapy", therapy.Name, therapy.TargetGenes, therapy.Prerequisites)
	}
	configured += format2Definition[strings.Index(format2Definition, "\ntype ")+1:]
	for _, text := range []string{format2Definition, configured} {
		if digest := sha256.Sum256([]byte(text)); hex.EncodeToString(digest[:]) == s.DefinitionDigest {
			return parseTherapyNames(text)
		}
	}
	// The digest of a network's own vocabulary cannot be reproduced, so there the target genes decide.
	builtin := definition.Definition{Therapies: networkDefinition.Therapies, Vocabulary: vocabulary.BuiltinVocabulary()}
	hasSameTargets := slices.EqualFunc(networkDefinition.Therapies, s.Table.TargetGenes, func(therapy eligibility.Therapy, genes []string) bool {
		return slices.Equal(therapy.TargetGenes, genes)
	})
	if hasSameTargets && builtin.Digest() != networkDefinition.Digest() {
		return parseTherapyNames(configured)
	}
	return nil
}

func parseTherapyNames(definitionText string) (names []string) {
	for line := range strings.Lines(definitionText) {
		if fields := strings.Fields(line); fields[0] == "therapy" {
			names = append(names, fields[1])
		}
	}
	return names
}
