package auth

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"tolvera.example/oncopool/internal/identity/jwks"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// providerKeysPrefix, a coordinator's name and the digest of a provider's URL form the key of a storedKeySet.
	// Only that coordinator may write it, so no coordinator can make another accept a key.
	providerKeysPrefix = "provider-keys/"
	// maxStoredKeyAge bounds how long a key that the provider has withdrawn can return through a restart.
	maxStoredKeyAge = 24 * time.Hour
	// storedKeyRenewalAge is the age at which an unchanged key set is written again.
	storedKeyRenewalAge = maxStoredKeyAge / 4
)

// storedKeySet is the JSON in the register.
type storedKeySet struct {
	FetchedAt time.Time `json:"fetched_at"`
	// Document is the provider's JWK Set.
	Document []byte `json:"document"`
}

// storedKeys keeps one coordinator's copy of one provider's keys in the store, for a restart during the provider's outage.
type storedKeys struct {
	store kv.Client
	key   string
	// latest is what this process has last read or written, or nil.
	latest atomic.Pointer[storedKeySet]
}

func newStoredKeys(store kv.Client, coordinatorName, providerURL string) *storedKeys {
	return &storedKeys{store: store, key: fmt.Sprintf("%s%s/%x", providerKeysPrefix, coordinatorName, sha256.Sum256([]byte(providerURL)))}
}

// saveDocument takes a JWK Set that the provider has just returned.
func (s *storedKeys) saveDocument(ctx context.Context, document []byte) error {
	latest := s.latest.Load()
	if latest != nil && bytes.Equal(latest.Document, document) && time.Since(latest.FetchedAt) < storedKeyRenewalAge {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, providerTimeout)
	defer cancel()
	next := &storedKeySet{FetchedAt: time.Now(), Document: document}
	s.latest.Store(next)
	// Of two concurrent calls, both write the later document.
	_, err := kv.UpdateRegister(ctx, s.store, s.key, func([]byte) ([]byte, error) { return json.Marshal(s.latest.Load()) })
	if err != nil {
		s.latest.CompareAndSwap(next, nil)
	}
	return err
}

// VerifySignature implements oidc.KeySet.
func (s *storedKeys) VerifySignature(ctx context.Context, rawToken string) ([]byte, error) {
	keySet, err := s.loadKeySet(ctx)
	if err != nil {
		return nil, err
	}
	return keySet.VerifySignature(ctx, rawToken)
}

func (s *storedKeys) loadKeySet(ctx context.Context) (*oidc.StaticKeySet, error) {
	latest := s.latest.Load()
	if latest == nil {
		// A silent provider has used up the time of ctx.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lookupTimeout)
		defer cancel()
		register, err := s.store.ReadRegister(ctx, s.key)
		if err != nil {
			return nil, err
		}
		latest = &storedKeySet{}
		_ = json.Unmarshal(register.Data, latest) // An absent or unreadable copy counts as expired.
		s.latest.CompareAndSwap(nil, latest)
	}
	if time.Since(latest.FetchedAt).Abs() > maxStoredKeyAge {
		return nil, errors.New("the store has no current copy of the provider's keys")
	}
	return jwks.Parse(latest.Document)
}
