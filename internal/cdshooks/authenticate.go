package cdshooks

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"tolvera.example/oncopool/client"
)

const (
	// MaxTokenLifetime bounds exp minus iat, and so the time for which a jti is remembered.
	MaxTokenLifetime = 15 * time.Minute
	// MaxLiveTokenCount bounds the remembered jti values: over 1,000 requests/s at MaxTokenLifetime.
	MaxLiveTokenCount = 1_000_000

	maxClockSkew  = 30 * time.Second
	sweepInterval = time.Minute
	keySetTimeout = 3 * time.Second
)

var errTooManyTokens = fmt.Errorf("the count of unexpired tokens exceeds the limit of %d", MaxLiveTokenCount)

// signingAlgorithms holds only asymmetric algorithms, as CDS Hooks requires.
var signingAlgorithms = []string{oidc.ES384, oidc.RS384, oidc.ES256, oidc.ES512, oidc.RS256, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512}

// LoadKeySet returns the CDS client's public keys from a JWK Set file or URL. A
// token's own jku header is never followed.
func LoadKeySet(ctx context.Context, location string) (oidc.KeySet, error) {
	if strings.Contains(location, "://") {
		if err := client.CheckURL(location); err != nil {
			return nil, err
		}
		return oidc.NewRemoteKeySet(oidc.ClientContext(ctx, &http.Client{
			Timeout: keySetTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}), location), nil
	}
	data, err := os.ReadFile(location)
	if err != nil {
		return nil, err
	}
	var document jose.JSONWebKeySet
	if err := json.Unmarshal(data, &document); err != nil || len(document.Keys) == 0 {
		return nil, errors.Join(fmt.Errorf(`%s is not a JWK Set of the form {"keys": [...]} with at least one key`, location), err)
	}
	keySet := &oidc.StaticKeySet{}
	for index, key := range document.Keys {
		if !key.IsPublic() {
			return nil, fmt.Errorf("%s: keys[%d] is a private or symmetric key, expected a public key", location, index)
		}
		keySet.PublicKeys = append(keySet.PublicKeys, key.Key)
	}
	return keySet, nil
}

// authenticator verifies the JWTs of one CDS client and accepts each of them once.
type authenticator struct {
	verifier *oidc.IDTokenVerifier
	getTime  func() time.Time
	// startTime is the earliest valid iat. The jti values of an earlier process are unknown.
	startTime time.Time

	mutex       sync.Mutex
	expiryTimes map[[sha256.Size]byte]time.Time // by hash of the jti
	sweepTime   time.Time
}

func newAuthenticator(issuer string, keySet oidc.KeySet, getTime func() time.Time) *authenticator {
	return &authenticator{
		// The audience differs by endpoint, so verifyRequest checks it.
		verifier: oidc.NewVerifier(issuer, keySet, &oidc.Config{SkipClientIDCheck: true, SupportedSigningAlgs: signingAlgorithms, Now: getTime}),
		getTime:  getTime, startTime: getTime().Truncate(time.Second), expiryTimes: map[[sha256.Size]byte]time.Time{},
	}
}

// verifyRequest checks the bearer token of a request to the endpoint whose URL is audience.
func (a *authenticator) verifyRequest(request *http.Request, audience string) error {
	scheme, rawToken, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return errors.New("the Authorization header must be Bearer followed by the CDS client's JWT")
	}
	token, err := a.verifier.Verify(request.Context(), strings.TrimSpace(rawToken))
	if err != nil {
		return fmt.Errorf("invalid JWT: %w", err)
	}
	var claims struct {
		ID string `json:"jti"`
	}
	switch {
	case !slices.Contains(token.Audience, audience):
		return fmt.Errorf("aud must contain %q", audience)
	case token.Claims(&claims) != nil || claims.ID == "":
		return errors.New("jti is missing or not a string")
	case token.IssuedAt.Before(a.startTime) || token.IssuedAt.After(a.getTime().Add(maxClockSkew)):
		return errors.New("iat is missing, in the future, or before the start of this service; sign a new token and check the clocks")
	case token.Expiry.Sub(token.IssuedAt) > MaxTokenLifetime:
		return fmt.Errorf("exp is more than %v after iat", MaxTokenLifetime)
	}
	return a.consumeTokenID(claims.ID, token.Expiry)
}

func (a *authenticator) consumeTokenID(id string, expiryTime time.Time) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now, key := a.getTime(), sha256.Sum256([]byte(id))
	if now.After(a.sweepTime) {
		a.sweepTime = now.Add(sweepInterval)
		maps.DeleteFunc(a.expiryTimes, func(_ [sha256.Size]byte, expiry time.Time) bool { return expiry.Before(now) })
	}
	// The expiry is checked again under the lock, because a sweep may have followed the verification.
	if _, isUsed := a.expiryTimes[key]; isUsed || expiryTime.Before(now) {
		return errors.New("jti was already used or has expired; sign a new token for each request")
	}
	if len(a.expiryTimes) >= MaxLiveTokenCount {
		return errTooManyTokens
	}
	a.expiryTimes[key] = expiryTime
	return nil
}
