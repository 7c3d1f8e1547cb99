package evidence

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"tolvera.example/oncopool/internal/method/profile"
)

const keyIDBytes = 4

// Token lets a coordinator look up one profile in the sites' bound tables. It is the id of the
// catalog key, and then 56 bits of a keyed hash of the profile's key. Only sites have the catalog key, so a
// coordinator can read the tables only for the profiles that were asked. The zero value is no token.
type Token [keyIDBytes + 7]byte

func (t *Token) getKeyID() uint32 { return binary.BigEndian.Uint32(t[:]) }

// getValue returns the keyed hash above a zero byte.
func (t *Token) getValue() uint64 { return binary.BigEndian.Uint64(t[keyIDBytes-1:]) << 8 }

// TokenPair holds the tokens that two different sites sent for one profile. A wrong token reads
// as "no patients", so a lookup needs both and takes the larger bound: one faulty site cannot lower it.
type TokenPair struct {
	Tokens [2]Token
	// SiteIndexes names the sender of each token.
	SiteIndexes [2]int
	Count       int
}

// Add records the token of a site, unless the pair is complete or has that site's.
func (p *TokenPair) Add(siteIndex int, token Token) {
	if token != (Token{}) && (p.Count == 0 || p.Count == 1 && p.SiteIndexes[0] != siteIndex) {
		p.Tokens[p.Count], p.SiteIndexes[p.Count] = token, siteIndex
		p.Count++
	}
}

// IsComplete reports whether the pair has both tokens.
func (p *TokenPair) IsComplete() bool { return p.Count == len(p.Tokens) }

// Tokenizer computes tokens. It is not safe for concurrent use. A nil Tokenizer has no key.
//
// The hash is one AES block, of an HMAC of the cancer type and biomarkers followed by the stage, line
// and endpoint. A table needs one HMAC for the up to 60 profiles that differ only in those three.
// The HMAC of an "after" or "ecog" is added to it. The therapy level is not part of the hash.
type Tokenizer struct {
	mac    hash.Hash
	cipher cipher.Block
	keyID  uint32
	buffer [sha256.Size]byte
}

// selectorDigest is the HMAC of the first two fields of a profile's key.
type selectorDigest [11]byte

// NewTokenizer returns the Tokenizer of catalogKey, or nil if that is empty.
func NewTokenizer(catalogKey []byte) *Tokenizer {
	if len(catalogKey) == 0 {
		return nil
	}
	t := &Tokenizer{mac: hmac.New(sha256.New, catalogKey)}
	// Every selector has a "|", unlike these two messages. The low bit keeps the id from being 0.
	t.keyID = binary.BigEndian.Uint32(t.mac.Sum(nil)) | 1
	t.mac.Write([]byte("token cipher"))
	t.cipher, _ = aes.NewCipher(t.mac.Sum(nil)[:16]) // The key length is valid.
	return t
}

// KeyID identifies the catalog key, and is 0 without one.
func (t *Tokenizer) KeyID() uint32 {
	if t == nil {
		return 0
	}
	return t.keyID
}

// ComputeToken returns the token of profileKey, which names the endpoint too.
func (t *Tokenizer) ComputeToken(profileKey []byte) (token Token) {
	if t == nil {
		return token
	}
	selector, rest := cutSelector(profileKey)
	stage, rest, _ := bytes.Cut(rest, keySeparator)
	lineText, rest, _ := bytes.Cut(rest, keySeparator)
	endpoint, namedFields, _ := bytes.Cut(rest, keySeparator)
	line := 0
	if len(lineText) > 0 {
		line = int(lineText[0] - '0')
	}
	digest := t.hashSelector(selector).addDigest(t.hashRefinement(namedFields))
	binary.BigEndian.PutUint64(token[keyIDBytes-1:], t.computeValue(&digest, string(stage), line, profile.Endpoint(endpoint))>>8)
	binary.BigEndian.PutUint32(token[:], t.keyID)
	return token
}

var keySeparator = []byte("|")

// cutSelector splits profileKey after the separator that follows its biomarkers.
func cutSelector(profileKey []byte) (selector, rest []byte) {
	_, rest, _ = bytes.Cut(profileKey, keySeparator)
	_, rest, _ = bytes.Cut(rest, keySeparator)
	return profileKey[:len(profileKey)-len(rest)], rest
}

func (t *Tokenizer) hashSelector(selector []byte) selectorDigest {
	t.mac.Reset()
	t.mac.Write(selector)
	return selectorDigest(t.mac.Sum(t.buffer[:0]))
}

var levelField = []byte(profile.Dimensions[profile.DimensionTherapyLevel].KeyName + "=" + profile.LevelRegimen)

// hashRefinement returns the sum of the HMACs of the named fields of a key, without the therapy level.
func (t *Tokenizer) hashRefinement(namedFields []byte) (digest selectorDigest) {
	for len(namedFields) > 0 {
		var field []byte
		field, namedFields, _ = bytes.Cut(namedFields, keySeparator)
		if bytes.IndexByte(field, '=') > 0 && !bytes.Equal(field, levelField) {
			digest = digest.addDigest(t.hashSelector(field))
		}
	}
	return digest
}

func (d selectorDigest) addDigest(other selectorDigest) selectorDigest {
	for index := range d {
		d[index] ^= other[index]
	}
	return d
}

// computeValue returns the result of Token.getValue. stage has at most 3 bytes.
func (t *Tokenizer) computeValue(digest *selectorDigest, stage string, line int, endpoint profile.Endpoint) uint64 {
	block := (*[aes.BlockSize]byte)(t.buffer[:])
	*block = [aes.BlockSize]byte{byte(line), byte(endpoint.Index())}
	copy(block[2:5], stage)
	copy(block[5:], digest[:])
	t.cipher.Encrypt(block[:], block[:])
	return binary.BigEndian.Uint64(block[:]) << 8
}
