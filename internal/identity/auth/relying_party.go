package auth

import (
	"context"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/platform/config"
)

// RelyingParty signs people in with one provider, for a server that keeps its own sessions. It accepts no bearer token.
type RelyingParty struct {
	issuer      *issuer
	redirectURL string
}

// Person is who a provider has signed in.
type Person struct {
	// Subject is the value of the issuer's subject claim.
	Subject string
	// Name is for display, and can be empty. The person may be able to change it.
	Name string
}

// NewRelyingParty first contacts the provider at a sign-in, and then follows its keys until ctx is done.
func NewRelyingParty(ctx context.Context, settings config.OIDCIssuer, redirectURL string) (*RelyingParty, error) {
	party := &RelyingParty{newIssuer(ctx, settings, nil), redirectURL}
	_, err := party.issuer.readClientSecret()
	return party, err
}

// BeginSignIn returns the provider's URL to send the browser to, and the state that FinishSignIn needs.
func (p *RelyingParty) BeginSignIn(ctx context.Context) (string, SignIn, error) {
	return p.issuer.beginSignIn(ctx, p.redirectURL)
}

// FinishSignIn returns the person whose code the provider has returned together with state.
func (p *RelyingParty) FinishSignIn(ctx context.Context, signIn SignIn, state, code string) (Person, error) {
	_, token, err := p.issuer.finishSignIn(ctx, signIn, p.redirectURL, state, code)
	if err != nil {
		return Person{}, err
	}
	var claims claimSet
	if err := token.Claims(&claims); err != nil {
		return Person{}, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	// Unlike the API, a relying party also refuses a token without email_verified.
	if p.issuer.SubjectClaim == "email" {
		if err := claims.checkEmailVerified(); err != nil {
			return Person{}, err
		}
	}
	var person Person
	if names := slices.Concat(claims.listIdentifiers("name"), claims.listIdentifiers("preferred_username"), claims.listIdentifiers("email")); len(names) > 0 {
		person.Name = names[0]
	}
	person.Subject, err = p.issuer.selectSubject(claims)
	return person, err
}
