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

const boundsFormat = 2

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
	// keyID is that of the tokens in table, and 0 without a table.
	keyID uint32
	table boundTable
	// The table lacks the biomarker pairs up to omittedCode that have a gene outside priorityGenes.
	omittedCode   uint8
	priorityGenes []string
}

// GetBound returns the bound of p under the definition with DefinitionDigest. probe is that of p.
// isTight is false if other tokens could give a lower bound.
func (b *Bounds) GetBound(p *profile.Profile, probe CatalogProbe, tokens *TokenPair) (bound int32, isTight bool) {
	coarseBound := b.Coarse.LookUp(probe)
	if coarseBound == 0 || b.keyID == 0 {
		return coarseBound, true
	}
	if !tokens.IsComplete() {
		return coarseBound, false
	}
	var code uint8
	if b.omittedCode > 0 && isOmissible(p, b.priorityGenes) {
		code = b.omittedCode
	}
	for index := range tokens.Tokens {
		token := &tokens.Tokens[index]
		if token.getKeyID() != b.keyID {
			return coarseBound, true
		}
		// A stored code never exceeds the coarse bound's, so a larger one marks an absent token.
		// An absent token that passes this check only raises the bound.
		if stored := b.table.getCode(token.getValue()); stored <= uint16(encodeStep(int(coarseBound))) {
			code = max(code, uint8(stored))
		}
	}
	return min(decodeStep(code), coarseBound), true
}

func isOmissible(p *profile.Profile, priorityGenes []string) bool {
	return len(p.Biomarkers) == 2 && (!slices.Contains(priorityGenes, p.Biomarkers[0].Gene) || !slices.Contains(priorityGenes, p.Biomarkers[1].Gene))
}

// Encode returns the stored form of b.
func (b *Bounds) Encode() []byte {
	data := append(make([]byte, 0, len(b.Coarse)+len(b.Vocabulary)+len(b.table.cells)+1024), boundsFormat)
	for _, number := range [...]uint64{uint64(b.Total), uint64(b.keyID), uint64(b.omittedCode), b.table.seed, b.table.segmentLength, b.table.segmentCount} {
		data = binary.AppendUvarint(data, number)
	}
	for _, field := range [...][]byte{[]byte(b.DefinitionDigest), []byte(strings.Join(b.priorityGenes, " ")), b.Vocabulary, b.Coarse, b.table.cells} {
		data = varint.AppendBytes(data, field)
	}
	return data
}

// DecodeBounds is the inverse of Encode. The result aliases data.
func DecodeBounds(data []byte) (*Bounds, error) {
	reader := varint.NewReader(data)
	if format := reader.ReadUint(); format != boundsFormat {
		return nil, fmt.Errorf("the catalog has format %d, and this release reads format %d", format, boundsFormat)
	}
	total, keyID, omittedCode := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if total > MaxPatientCount || omittedCode > uint64(encodeStep(MaxPatientCount)) {
		return nil, fmt.Errorf("the catalog has a bound above %d", MaxPatientCount)
	}
	b := &Bounds{
		Total: int32(total), keyID: uint32(keyID), omittedCode: uint8(omittedCode),
		table:            boundTable{seed: reader.ReadUint(), segmentLength: reader.ReadUint(), segmentCount: reader.ReadUint()},
		DefinitionDigest: string(reader.ReadBytes()), priorityGenes: strings.Fields(string(reader.ReadBytes())),
		Vocabulary: reader.ReadBytes(), Coarse: reader.ReadBytes(),
	}
	if b.table.cells = reader.ReadBytes(); len(b.table.cells) == 0 {
		b.keyID = 0
	}
	return b, errors.Join(reader.Finish(), b.Coarse.Validate(), b.table.validate())
}
