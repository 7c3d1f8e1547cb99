package evidence

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
)

const keyIDBytes = 4

// Token lets a coordinator look up one profile in the sites' bound tables. It is the id of the
// catalog key, and then 56 bits of an HMAC of the profile's key. Only sites have the catalog key, so a
// coordinator can read the tables only for the profiles that were asked. The zero value is no token.
type Token [keyIDBytes + 7]byte

func (t *Token) getKeyID() uint32 { return binary.BigEndian.Uint32(t[:]) }

// getValue returns the HMAC above a zero byte.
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
type Tokenizer struct {
	mac    hash.Hash
	keyID  uint32
	digest [sha256.Size]byte
}

// NewTokenizer returns the Tokenizer of catalogKey, or nil if that is empty.
func NewTokenizer(catalogKey []byte) *Tokenizer {
	if len(catalogKey) == 0 {
		return nil
	}
	t := &Tokenizer{mac: hmac.New(sha256.New, catalogKey)}
	// No profile has the empty key. The low bit keeps the id from being 0.
	t.keyID = binary.BigEndian.Uint32(t.mac.Sum(nil)) | 1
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
	if t != nil {
		t.mac.Reset()
		t.mac.Write(profileKey)
		binary.BigEndian.PutUint32(token[:], t.keyID)
		copy(token[keyIDBytes:], t.mac.Sum(t.digest[:0]))
	}
	return token
}
