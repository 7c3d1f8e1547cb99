package versions

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
)

// maxRebuildLogBytes leaves room for the padding and the encryption of a register.
const maxRebuildLogBytes = wire.MaxRegisterDataBytes - 8<<10

// definitionChunkBytes is the size of the pieces in which a definition's files are logged, so that each fits a page.
const definitionChunkBytes = maxRebuildLogBytes - 1<<10

// RebuildLog holds the inputs of the rebuilds since the last import. A site keeps a copy in the store. A rebuild
// is deterministic, so any backup since that import can repeat them. See journal/rebuild-log.md.
type RebuildLog struct {
	Rebuilds []Rebuild
	// Definitions holds, by formatChunkKey, the encoded files of the definitions, which the store may lack or lose in a restore.
	Definitions map[string][]byte
	// EarlierPageCount is the length of Head.EarlierRebuildLogs. Only the copy in the store has it.
	EarlierPageCount int `cbor:",omitempty"`
}

// Rebuild is what determines a version, besides its parent.
type Rebuild struct {
	Name       control.VersionName
	Definition wire.DefinitionKey
	Rules      control.BuildRules
	// Withdrawn holds the pseudonyms that the parent does not exclude.
	Withdrawn []uint64
	// RevertedNumber is 0, or the number of disclosure.BuildInput.Reverted.
	RevertedNumber uint64 `cbor:",omitempty"`
	// FileFormat is the evidence format of the rebuild. The release with format 3 left it 0,
	// and after a downgrade also drops it from the earlier entries.
	FileFormat int `cbor:",omitempty"`
	// HasRetirements is that of disclosure.BuildInput.
	HasRetirements bool `cbor:",omitempty"`
	// ComparesPersons is the opposite of disclosure.BuildInput.WalksLinks. The preceding release left it false,
	// and after a downgrade also drops it from the earlier entries.
	ComparesPersons bool `cbor:",omitempty"`
	// HasNoAddedTerms is that of disclosure.BuildInput.
	HasNoAddedTerms bool `cbor:",omitempty"`
}

// formatChunkKey names chunk index of a definition's files.
func formatChunkKey(key wire.DefinitionKey, index int) string {
	if index == 0 {
		return key.FormatHex()
	}
	return fmt.Sprintf("%s/%d", key.FormatHex(), index)
}

// listChunkKeys returns the keys of the chunks that l holds for the definition with key, in order.
func (l RebuildLog) listChunkKeys(key wire.DefinitionKey) (chunkKeys []string) {
	for index := 0; l.Definitions[formatChunkKey(key, index)] != nil; index++ {
		chunkKeys = append(chunkKeys, formatChunkKey(key, index))
	}
	return chunkKeys
}

// getFiles returns the encoded files of the definition with key, or nil.
func (l RebuildLog) getFiles(key wire.DefinitionKey) (encodedFiles []byte) {
	for _, chunkKey := range l.listChunkKeys(key) {
		encodedFiles = append(encodedFiles, l.Definitions[chunkKey]...)
	}
	return encodedFiles
}

// splitIntoPages returns at least one page. The files of each definition are stored once, before its first entry,
// so the last page has the newest entry, and a further entry changes no other page.
func (l RebuildLog) splitIntoPages() []RebuildLog {
	pages, usedBytes := []RebuildLog{{Definitions: map[string][]byte{}}}, 0
	reserveSpace := func(item any) *RebuildLog {
		itemBytes := len(wire.Marshal(item))
		if usedBytes+itemBytes > maxRebuildLogBytes {
			pages, usedBytes = append(pages, RebuildLog{Definitions: map[string][]byte{}}), 0
		}
		usedBytes += itemBytes
		return &pages[len(pages)-1]
	}
	isLogged := map[wire.DefinitionKey]bool{}
	for _, rebuild := range l.Rebuilds {
		if !isLogged[rebuild.Definition] {
			isLogged[rebuild.Definition] = true
			for _, chunkKey := range l.listChunkKeys(rebuild.Definition) {
				chunk := l.Definitions[chunkKey]
				reserveSpace([]any{chunkKey, chunk}).Definitions[chunkKey] = chunk
			}
		}
		page := reserveSpace(rebuild)
		page.Rebuilds = append(page.Rebuilds, rebuild)
	}
	return pages
}

// addRebuild logs rebuild, and the encodedFiles of its definition unless they are nil. A log that exceeds its registers
// first loses the files of the definitions that the store holds, oldest first, and only then its oldest entries.
func (h *Head) addRebuild(rebuild Rebuild, encodedFiles []byte) {
	log := RebuildLog{Rebuilds: []Rebuild{rebuild}}
	log.PrependPage(h.mergeRebuildLogs())
	if len(wire.Marshal(rebuild)) > maxRebuildLogBytes { // No earlier backup can pass an entry that fits no register.
		log.Rebuilds = nil
	}
	if log.getFiles(rebuild.Definition) == nil {
		for index, chunk := range slices.Collect(slices.Chunk(encodedFiles, definitionChunkBytes)) {
			log.Definitions[formatChunkKey(rebuild.Definition, index)] = chunk
		}
	}
	pages := log.splitIntoPages()
	for len(pages) > wire.EarlierRebuildLogCount+1 {
		log.freeSpace()
		pages = log.splitIntoPages()
	}
	last := len(pages) - 1
	h.RebuildLog, h.EarlierRebuildLogs = pages[last], pages[:last]
}

func (l *RebuildLog) freeSpace() {
	for _, rebuild := range l.Rebuilds {
		chunkKeys := l.listChunkKeys(rebuild.Definition)
		if isStored(rebuild.Definition) && len(chunkKeys) > 0 {
			maps.DeleteFunc(l.Definitions, func(key string, _ []byte) bool { return slices.Contains(chunkKeys, key) })
			return
		}
	}
	l.Rebuilds = l.Rebuilds[1:]
}

// ListBackupWarnings names the backups since the last import that the log alone does not bring to the newest version.
func (h *Head) ListBackupWarnings() (warnings []string) {
	const format = "the rebuild log is incomplete, so a backup of an evidence version below %d %s; run `oncopool site backup` unless you have a later one"
	log := h.mergeRebuildLogs()
	if len(log.Rebuilds) > 0 && len(h.Imports) > 0 {
		if parentNumber := log.Rebuilds[0].Name.Number - 1; parentNumber > h.Imports[len(h.Imports)-1].EvidenceVersion {
			warnings = append(warnings, fmt.Sprintf(format, parentNumber, "does not restore"))
		}
	}
	for _, rebuild := range slices.Backward(log.Rebuilds) {
		// The release with format 3 logged no stored definition, whatever its size.
		if rebuild.FileFormat != 0 && isStored(rebuild.Definition) && log.Definitions[rebuild.Definition.FormatHex()] == nil {
			return append(warnings, fmt.Sprintf(format, rebuild.Name.Number, "may not restore after a restore of the store"))
		}
	}
	return warnings
}

// PrependPage adds the entries of an earlier page before those of l.
func (l *RebuildLog) PrependPage(page RebuildLog) {
	definitions := map[string][]byte{}
	maps.Copy(definitions, page.Definitions)
	maps.Copy(definitions, l.Definitions)
	l.Rebuilds, l.Definitions = slices.Concat(page.Rebuilds, l.Rebuilds), definitions
}

// mergeRebuildLogs returns the entries of every page.
func (h *Head) mergeRebuildLogs() RebuildLog {
	log := h.RebuildLog
	for _, page := range slices.Backward(h.EarlierRebuildLogs) {
		log.PrependPage(page)
	}
	return log
}

// HasLoggedRebuild reports whether a page of the log has the entry of version name.
func (h *Head) HasLoggedRebuild(name control.VersionName) bool {
	return slices.ContainsFunc(h.mergeRebuildLogs().Rebuilds, func(r Rebuild) bool { return r.Name == name })
}

// Equal reports whether two pages have the same content.
func (l RebuildLog) Equal(other RebuildLog) bool {
	return l.EarlierPageCount == other.EarlierPageCount &&
		maps.EqualFunc(l.Definitions, other.Definitions, bytes.Equal) &&
		bytes.Equal(wire.Marshal(l.Rebuilds), wire.Marshal(other.Rebuilds))
}
