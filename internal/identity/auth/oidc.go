package auth

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"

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
	clientSecret string
	httpClient   *http.Client
	// provider is discovered on first use, so that one hospital's outage does not stop a coordinator.
	provider atomic.Pointer[provider]
	// lifetime ends the refreshing of the provider's keys.
	lifetime context.Context
}

// provider is the result of a discovery.
type provider struct {
	endpoint oauth2.Endpoint
	keySet   *jwks.Remote
}

func newIssuer(ctx context.Context, settings config.OIDCIssuer) (*issuer, error) {
	i := &issuer{OIDCIssuer: settings, httpClient: jwks.NewHTTPClient(providerTimeout), lifetime: ctx}
	if settings.ClientSecretFile != "" {
		secret, err := os.ReadFile(settings.ClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf("client_secret_file of issuer %q: %w", settings.Name, err)
		}
		i.clientSecret = strings.TrimSpace(string(secret))
	}
	return i, nil
}

func (i *issuer) discoverProvider(ctx context.Context) (*provider, error) {
	if known := i.provider.Load(); known != nil {
		return known, nil
	}
	var metadata struct {
		KeySetURL string `json:"jwks_uri"`
	}
	document, err := oidc.NewProvider(oidc.ClientContext(ctx, i.httpClient), i.URL)
	if err == nil {
		// The library accepts plain HTTP, which would expose the code and the client secret.
		err = errors.Join(document.Claims(&metadata), client.CheckURL(document.Endpoint().AuthURL), client.CheckURL(document.Endpoint().TokenURL))
	}
	var keySet *jwks.Remote
	if err == nil {
		keySet, err = jwks.NewRemote(metadata.KeySetURL, i.httpClient)
	}
	if err != nil {
		return nil, fmt.Errorf("discover issuer %q: %w", i.Name, err)
	}
	if i.provider.CompareAndSwap(nil, &provider{document.Endpoint(), keySet}) {
		go keySet.RefreshPeriodically(i.lifetime)
	}
	return i.provider.Load(), nil
}

func (a *Authenticator) verifyJWT(ctx context.Context, rawToken string) (Session, error) {
	// The unverified claim only selects the keys. A token cannot name its own provider.
	var claims struct {
		Issuer string `json:"iss"`
	}
	parts := strings.SplitN(rawToken, ".", 4)
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	if len(rawToken) > maxJWTLength || len(parts) != 3 || err != nil || json.Unmarshal(payload, &claims) != nil {
		return Session{}, fmt.Errorf("%w: it is not a JWT of at most %d bytes", ErrInvalidToken, maxJWTLength)
	}
	index := slices.IndexFunc(a.issuers, func(i *issuer) bool { return i.URL == claims.Issuer })
	if index < 0 {
		return Session{}, fmt.Errorf("%w: issuer %.200q is not configured", ErrInvalidToken, claims.Issuer)
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	token, err := a.issuers[index].verifyToken(ctx, rawToken)
	if err != nil {
		return Session{}, err
	}
	return a.issuers[index].mapToSession(token)
}

// verifyToken checks the signature, issuer, validity period and audience of rawToken.
func (i *issuer) verifyToken(ctx context.Context, rawToken string) (*oidc.IDToken, error) {
	provider, err := i.discoverProvider(ctx)
	if err != nil {
		return nil, err
	}
	token, err := jwks.Verify(ctx, provider.keySet, i.URL, rawToken, time.Now())
	if err != nil {
		if expired, ok := errors.AsType[*oidc.TokenExpiredError](err); ok {
			return nil, fmt.Errorf("%w: it expired at %s", ErrInvalidToken, expired.Expiry.UTC().Format(time.RFC3339))
		}
		if errors.Is(err, jwks.ErrUnavailable) {
			return nil, fmt.Errorf("issuer %q: %w", i.Name, err)
		}
		return nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	return token, i.checkAudience(token)
}

// checkAudience accepts an access token for the API, and an ID token that was issued to this client.
func (i *issuer) checkAudience(token *oidc.IDToken) error {
	var claims struct {
		AuthorizedParty string `json:"azp"`
	}
	switch {
	case i.APIAudience != "" && slices.Contains(token.Audience, i.APIAudience):
	case !slices.Contains(token.Audience, i.ClientID):
		return fmt.Errorf("%w: its audience %q is another application", ErrInvalidToken, token.Audience)
	case token.Claims(&claims) != nil || claims.AuthorizedParty != "" && claims.AuthorizedParty != i.ClientID:
		return fmt.Errorf("%w: its azp %q is another application, and its audience is not api_audience", ErrInvalidToken, claims.AuthorizedParty)
	}
	return nil
}

// mapToSession takes the hospital from the issuer's configuration, never from a claim.
func (i *issuer) mapToSession(token *oidc.IDToken) (Session, error) {
	var claims map[string]json.RawMessage
	if err := token.Claims(&claims); err != nil || token.Subject == "" {
		return Session{}, fmt.Errorf("%w: it has no subject", ErrInvalidToken)
	}
	groupsClaim := cmp.Or(i.GroupsClaim, "groups")
	var groups jwt.Audience // decodes one string or a list of them
	if encoded, exists := claims[groupsClaim]; exists && json.Unmarshal(encoded, &groups) != nil {
		return Session{}, fmt.Errorf("%w: claim %q is not a list of strings", ErrNoAccess, groupsClaim)
	}
	session := Session{Principal{Subject: i.Name + ":" + token.Subject, Hospital: i.Hospital}, token.Expiry.UTC()}
	switch {
	case slices.ContainsFunc(i.ClinicianGroups, groups.Contains):
		session.Role = RoleClinician
	case slices.ContainsFunc(i.AuditorGroups, groups.Contains):
		session.Role = RoleAuditor
	default:
		return Session{}, fmt.Errorf("%w: claim %q holds no clinician or auditor group of issuer %q", ErrNoAccess, groupsClaim, i.Name)
	}
	if err := session.Validate(); err != nil {
		return Session{}, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	return session, nil
}
