package authority

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
)

const (
	// DefaultTokenLifetime leaves a hospital a week to use its token.
	DefaultTokenLifetime = 7 * 24 * time.Hour
	tokenFormatVersion   = 1
	tokenBlockType       = "ONCOPOOL ENROLMENT TOKEN"
)

// enrolmentToken is all that a new node needs. It carries the root certificate,
// so the node verifies the authority before it sends the secret. It is written
// in PEM form, which survives being pasted into a message.
type enrolmentToken struct {
	Version int    `json:"version"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Root    []byte `json:"root"`
	Secret  string `json:"secret"`
}

func computeDigest(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:])
}

func (d *Directory) issueToken(member *Member, lifetime time.Duration) ([]byte, error) {
	network, err := config.LoadNetwork(d.GetNetworkFile())
	if err != nil {
		return nil, err
	}
	return d.newToken(network, member, lifetime)
}

// newToken is issueToken for a caller that has loaded the network file.
func (d *Directory) newToken(network *config.Network, member *Member, lifetime time.Duration) ([]byte, error) {
	if lifetime <= 0 {
		return nil, fmt.Errorf("token lifetime %v must be positive", lifetime)
	}
	token := enrolmentToken{
		Version: tokenFormatVersion, Name: member.Name, Address: network.AuthorityAddress, Root: d.root.Certificate.Raw, Secret: rand.Text(),
	}
	member.TokenHash, member.TokenExpiresAt = computeDigest(token.Secret), time.Now().Add(lifetime)
	encoded, err := json.Marshal(token)
	return pem.EncodeToMemory(&pem.Block{Type: tokenBlockType, Bytes: encoded}), err
}

func parseToken(text []byte) (*enrolmentToken, *x509.Certificate, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != tokenBlockType {
		return nil, nil, errors.New("the token must run from its line -----BEGIN " + tokenBlockType + "----- to its END line")
	}
	token := &enrolmentToken{}
	if err := json.Unmarshal(block.Bytes, token); err != nil {
		return nil, nil, fmt.Errorf("the token is damaged: %w", err)
	}
	if token.Version != tokenFormatVersion {
		return nil, nil, fmt.Errorf("the token has version %d; this program reads version %d", token.Version, tokenFormatVersion)
	}
	root, err := x509.ParseCertificate(token.Root)
	if err != nil {
		return nil, nil, fmt.Errorf("the token is damaged: %w", err)
	}
	return token, root, nil
}
