package auth

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/jwks"
	"tolvera.example/oncopool/internal/platform/config"
)

const (
	maxJWTLength    = 16 << 10
	providerTimeout = 10 * time.Second
)

// issuer is one hospital's OpenID Connect provider.
type issuer struct {
	config.OIDCIssuer
	*providerCache
}

// providerCache holds what is known of the provider at one URL. It outlasts a change of the issuer's other settings.
type providerCache struct {
	httpClient *http.Client
	// provider is discovered in the background, so that one hospital's outage does not stop a coordinator.
	provider  atomic.Pointer[provider]
	discovery singleflight.Group
	// storedKeys stand in for the provider's from when it hasFailed a request until this process hasFetchedKeys. A RelyingParty has none.
	storedKeys                *storedKeys
	hasFailed, hasFetchedKeys atomic.Bool
	// lifetime ends the refreshing of the provider's keys.
	lifetime context.Context
	cancel   context.CancelFunc
}

// provider is the result of the latest discovery.
type provider struct {
	endpoint oauth2.Endpoint
	keySet   *jwks.Remote
}

func newIssuer(ctx context.Context, settings config.OIDCIssuer, stored *storedKeys) *issuer {
	ctx, cancel := context.WithCancel(ctx)
	return &issuer{settings, &providerCache{httpClient: jwks.NewHTTPClient(providerTimeout), storedKeys: stored, lifetime: ctx, cancel: cancel}}
}

// readClientSecret is called for each sign-in, so a missing file affects only this issuer, and only until it is in place.
func (i *issuer) readClientSecret() (string, error) {
	if i.ClientSecretFile == "" {
		return "", nil
	}
	secret, err := os.ReadFile(i.ClientSecretFile)
	if err != nil {
		return "", fmt.Errorf("client_secret_file of issuer %q: %w", i.Name, err)
	}
	return strings.TrimSpace(string(secret)), nil
}

// discoverProvider waits until ctx is done. The discovery continues after that, so a slow provider is known at the retry.
func (i *issuer) discoverProvider(ctx context.Context) (*provider, error) {
	if known := i.provider.Load(); known != nil {
		return known, nil
	}
	select {
	case result := <-i.discovery.DoChan("", func() (any, error) { return nil, i.fetchProvider() }):
		return i.provider.Load(), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("discover issuer %q: %w", i.Name, ctx.Err())
	}
}

// prefetchProvider gets the keys without a request, because a user can fail over to this coordinator while the provider is down.
func (i *issuer) prefetchProvider() {
	jwks.RetryUntilSuccess(i.lifetime, func() bool {
		_, err := i.discoverProvider(i.lifetime)
		return err == nil // a request that needs the provider reports the failure
	})
}

func (i *issuer) fetchProvider() error {
	if i.provider.Load() != nil { // an earlier discovery has just finished
		return nil
	}
	endpoint, keySetURL, err := i.fetchDiscoveryDocument()
	var keySet *jwks.Remote
	if err == nil {
		keySet, err = jwks.NewRemote(keySetURL, i.httpClient)
	}
	if err != nil {
		return fmt.Errorf("discover issuer %q: %w", i.Name, err)
	}
	keySet.OnFetch = func(keyDocument []byte) {
		i.hasFetchedKeys.Store(true)
		if i.storedKeys != nil {
			go func() { _ = i.storedKeys.saveDocument(i.lifetime, keyDocument) }() // The next fetch repeats a failed write.
		}
	}
	keySet.FindURL = func() (string, error) {
		endpoint, keySetURL, err := i.fetchDiscoveryDocument()
		if err == nil {
			i.provider.Store(&provider{endpoint, keySet})
		}
		return keySetURL, err
	}
	i.provider.Store(&provider{endpoint, keySet})
	go keySet.RefreshPeriodically(i.lifetime)
	return nil
}

func (i *issuer) fetchDiscoveryDocument() (endpoint oauth2.Endpoint, keySetURL string, _ error) {
	document, err := oidc.NewProvider(oidc.ClientContext(i.lifetime, i.httpClient), i.URL)
	if err != nil {
		return oauth2.Endpoint{}, "", err
	}
	var metadata struct {
		KeySetURL string `json:"jwks_uri"`
	}
	// The library accepts plain HTTP, which would expose the code and the client secret.
	err = errors.Join(document.Claims(&metadata), client.CheckURL(document.Endpoint().AuthURL), client.CheckURL(document.Endpoint().TokenURL))
	return document.Endpoint(), metadata.KeySetURL, err
}

// routingClaims select the issuer of a token.
type routingClaims struct {
	Issuer          string       `json:"iss"`
	Audience        jwt.Audience `json:"aud"`
	AuthorizedParty string       `json:"azp"`
}

// verifyJWT returns the results of mapToSession.
func (a *Authenticator) verifyJWT(ctx context.Context, rawToken string) (Session, error) {
	// The unverified claims only select among the configured issuers. A token cannot name its own provider.
	var claims routingClaims
	parts := strings.SplitN(rawToken, ".", 4)
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	if len(rawToken) > maxJWTLength || len(parts) != 3 || err != nil || json.Unmarshal(payload, &claims) != nil {
		return Session{}, fmt.Errorf("%w: it is not a JWT of at most %d bytes", ErrInvalidToken, maxJWTLength)
	}
	issuer, err := a.selectIssuer(claims)
	if err != nil {
		return Session{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	token, err := issuer.verifyToken(ctx, rawToken)
	if err != nil {
		return Session{}, err
	}
	return issuer.mapToSession(token)
}

// selectIssuer tells the hospitals that share a provider apart by the token's audience.
func (a *Authenticator) selectIssuer(claims routingClaims) (*issuer, error) {
	err := fmt.Errorf("%w: issuer %.200q is not configured", ErrInvalidToken, claims.Issuer)
	for _, issuer := range *a.issuers.Load() {
		if issuer.URL == claims.Issuer {
			if err = issuer.checkAudience(claims); err == nil {
				return issuer, nil
			}
		}
	}
	return nil, err
}

// VerifySignature implements oidc.KeySet.
func (i *issuer) VerifySignature(ctx context.Context, rawToken string) ([]byte, error) {
	if payload, isVerified := i.verifyWithStoredKeys(ctx, rawToken); isVerified {
		return payload, nil
	}
	payload, err := i.verifyWithProviderKeys(ctx, rawToken)
	if errors.Is(err, jwks.ErrUnavailable) {
		i.hasFailed.Store(true)
		if payload, isVerified := i.verifyWithStoredKeys(ctx, rawToken); isVerified {
			return payload, nil
		}
	}
	return payload, err
}

func (i *issuer) verifyWithProviderKeys(ctx context.Context, rawToken string) ([]byte, error) {
	provider, err := i.discoverProvider(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", jwks.ErrUnavailable, err)
	}
	return provider.keySet.VerifySignature(ctx, rawToken)
}

func (i *issuer) verifyWithStoredKeys(ctx context.Context, rawToken string) (payload []byte, isVerified bool) {
	if i.storedKeys == nil || !i.hasFailed.Load() || i.hasFetchedKeys.Load() {
		return nil, false
	}
	payload, err := i.storedKeys.VerifySignature(ctx, rawToken)
	return payload, err == nil
}

// verifyToken checks the signature, issuer, validity period and audience of rawToken.
func (i *issuer) verifyToken(ctx context.Context, rawToken string) (*oidc.IDToken, error) {
	token, err := jwks.Verify(ctx, i, i.URL, rawToken, time.Now())
	if err != nil {
		if expired, ok := errors.AsType[*oidc.TokenExpiredError](err); ok {
			return nil, fmt.Errorf("%w: it expired at %s", ErrInvalidToken, expired.Expiry.UTC().Format(time.RFC3339))
		}
		if errors.Is(err, jwks.ErrUnavailable) {
			return nil, fmt.Errorf("issuer %q: %w", i.Name, err)
		}
		return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	var claims routingClaims
	if err := token.Claims(&claims); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	return token, i.checkAudience(claims)
}

// checkAudience accepts an access token for the API, and an ID token that was issued to this client.
func (i *issuer) checkAudience(claims routingClaims) error {
	switch {
	case i.APIAudience != "" && claims.Audience.Contains(i.APIAudience):
	case !claims.Audience.Contains(i.ClientID):
		return fmt.Errorf("%w: its audience %.200q is another application", ErrInvalidToken, strings.Join(claims.Audience, " "))
	case claims.AuthorizedParty != "" && claims.AuthorizedParty != i.ClientID:
		return fmt.Errorf("%w: its azp %.200q is another application, and its audience is not api_audience", ErrInvalidToken, claims.AuthorizedParty)
	}
	return nil
}
