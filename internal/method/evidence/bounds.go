package evidence

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A catalog has namedBoundsFormat exactly if it has a namedTable, which needs network version 4.
const (
	boundsFormat      = 2
	namedBoundsFormat = 3
)

// Bounds is a site's registered catalog: for every profile, an upper bound of the
// patient_count of the packet that one evidence version would send. See journal/coverage-bound.md.
type Bounds struct {
	// Coarse holds under any therapy list and endpoint, and so does Total, the bound of all the site's patients.
	Coarse Catalog
	Total  int32
	// DefinitionDigest names the only definition under which the table holds.
	DefinitionDigest string
	// Vocabulary is the encoded summary of the vocabulary that gives the keys of Coarse their meaning.
	Vocabulary []byte
	// keyID is that of the tokens in the tables, and 0 without a table.
	keyID uint32
	// table holds the profiles without a named dimension, and namedTable the others. The two levels of a profile share
	// a token, so namedTable omits an unrefined profile at regimen level if table has its code or the next one.
	table, namedTable keyedTable
	priorityGenes     []string
}

// sharedCodeTolerance is the most by which a code in Bounds.table exceeds that of a regimen-level packet for which it stands.
const sharedCodeTolerance = 1

// GetBound returns the bound of p under the definition with DefinitionDigest. probe is that of p.
// isTight is false if other tokens could give a lower bound.
func (b *Bounds) GetBound(p *profile.Profile, probe CatalogProbe, tokens *TokenPair) (bound int32, isTight bool) {
	coarseBound := b.Coarse.LookUp(probe)
	if coarseBound == 0 || b.keyID == 0 {
		return coarseBound, true
	}
	_, isNamed := p.FindNamedDimension()
	if isNamed && !b.namedTable.isPresent() {
		return coarseBound, true
	}
	if !tokens.IsComplete() {
		return coarseBound, false
	}
	if tokens.Tokens[0].getKeyID() != b.keyID || tokens.Tokens[1].getKeyID() != b.keyID {
		return coarseBound, true
	}
	// The code of a packet never exceeds that of the coarse bound.
	coarseCode := encodeStep(int(coarseBound))
	canBeOmitted := b.table.omittedCode|b.namedTable.omittedCode != 0 && isOmissible(p, b.priorityGenes)
	var code uint8
	switch {
	case !isNamed:
		code = b.table.findCode(tokens, coarseCode, canBeOmitted)
	case isRefined(p):
		code = b.namedTable.findCode(tokens, coarseCode, canBeOmitted)
	default:
		code = max(b.namedTable.findCode(tokens, coarseCode, canBeOmitted),
			b.table.findCode(tokens, coarseCode+sharedCodeTolerance, false))
	}
	return min(decodeStep(code), coarseBound), true
}

func isRefined(p *profile.Profile) bool { return p.After != "" || p.ECOG != "" }

func isOmissible(p *profile.Profile, priorityGenes []string) bool {
	return len(p.Biomarkers) == 2 && (!slices.Contains(priorityGenes, p.Biomarkers[0].Gene) || !slices.Contains(priorityGenes, p.Biomarkers[1].Gene))
}

// Encode returns the stored form of b.
func (b *Bounds) Encode() []byte {
	data := make([]byte, 0, len(b.Coarse)+len(b.Vocabulary)+len(b.table.cells)+len(b.namedTable.cells)+1024)
	data = binary.AppendUvarint(binary.AppendUvarint(append(data, boundsFormat), uint64(b.Total)), uint64(b.keyID))
	data = b.table.appendHeader(data)
	for _, field := range [...][]byte{[]byte(b.DefinitionDigest), []byte(strings.Join(b.priorityGenes, " ")), b.Vocabulary, b.Coarse, b.table.cells} {
		data = varint.AppendBytes(data, field)
	}
	if b.namedTable.isPresent() {
		data[0] = namedBoundsFormat
		data = varint.AppendBytes(b.namedTable.appendHeader(data), b.namedTable.cells)
	}
	return data
}

// DecodeBounds is the inverse of Encode. The result aliases data.
func DecodeBounds(data []byte) (*Bounds, error) {
	reader := varint.NewReader(data)
	format := reader.ReadUint()
	if format != boundsFormat && format != namedBoundsFormat {
		return nil, fmt.Errorf("the catalog has format %d, and this release reads formats %d and %d", format, boundsFormat, namedBoundsFormat)
	}
	total, keyID := reader.ReadUint(), reader.ReadUint()
	if total > MaxPatientCount {
		return nil, fmt.Errorf("the catalog has a bound above %d", MaxPatientCount)
	}
	b := &Bounds{Total: int32(total), keyID: uint32(keyID)}
	err := b.table.readHeader(&reader)
	b.DefinitionDigest, b.priorityGenes = string(reader.ReadBytes()), strings.Fields(string(reader.ReadBytes()))
	b.Vocabulary, b.Coarse, b.table.cells = reader.ReadBytes(), reader.ReadBytes(), reader.ReadBytes()
	if !b.table.isPresent() {
		b.keyID = 0
	}
	if format == namedBoundsFormat {
		err = errors.Join(err, b.namedTable.readHeader(&reader))
		b.namedTable.cells = reader.ReadBytes()
	}
	return b, errors.Join(err, reader.Finish(), b.Coarse.Validate(), b.table.validate(), b.namedTable.validate())
}
