package auth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"
)

// identifyingClaims can name the holder of a JWT. A block applies if it matches any of them,
// because the operator may know a person by another name than the token's subject.
var identifyingClaims = []string{"sub", "uid", "oid", "preferred_username", "upn", "email"}

// defaultSubjectClaims are those that selectSubject chooses without subject_claim. A person cannot edit them.
var defaultSubjectClaims = []string{"sub", "uid", "oid"}

// integerPattern matches a JSON integer of any size, also from a provider that holds it as a float.
var integerPattern = lazyregexp.New(`^(-?[0-9]+)(\.0+)?$`)

// maxExpiry is the last time that RFC 3339 can express. An exp in milliseconds is later.
var maxExpiry = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// claimSet is a JSON object of a verified token.
type claimSet map[string]json.RawMessage

// findClaim returns the claim named path, or else the nested claim at that dotted path, or nil.
func (c claimSet) findClaim(path string) json.RawMessage {
	if value, exists := c[path]; exists {
		return value
	}
	var nested claimSet
	if name, rest, isDotted := strings.Cut(path, "."); isDotted && json.Unmarshal(c[name], &nested) == nil {
		return nested.findClaim(rest)
	}
	return nil
}

// listIdentifiers returns the nonempty strings and the integers of a claim, which is one value or a list of them.
func (c claimSet) listIdentifiers(path string) (identifiers []string) {
	var values []json.RawMessage
	if json.Unmarshal(c.findClaim(path), &values) != nil {
		values = []json.RawMessage{c.findClaim(path)}
	}
	for _, value := range values {
		var text string
		if integer := integerPattern.Get().FindSubmatch(value); integer != nil {
			identifiers = append(identifiers, string(integer[1]))
		} else if json.Unmarshal(value, &text) == nil && text != "" {
			identifiers = append(identifiers, text)
		}
	}
	return identifiers
}

// checkEmailVerified requires email_verified to be true, as a boolean or a string. Some providers let a person enter any address.
func (c claimSet) checkEmailVerified() error {
	if isVerified, _ := strconv.ParseBool(strings.Trim(string(c["email_verified"]), `"`)); !isVerified {
		return fmt.Errorf("%w: claim \"email_verified\" is not true; verify the address, or choose another subject_claim", ErrNoAccess)
	}
	return nil
}

// selectSubject returns an identifier that a person's ID tokens and access tokens share. Their sub claims can differ:
// Okta puts the login name in an access token's, and Microsoft Entra ID gives each application its own.
// A token without that identifier is refused, because its sub would make a second requester of the person.
func (i *issuer) selectSubject(claims claimSet) (string, error) {
	subjectClaim := i.SubjectClaim
	switch {
	case subjectClaim != "" || i.APIAudience == "":
	case claims["cid"] != nil && claims["uid"] != nil: // Okta, which omits uid only from the token of a service
		subjectClaim = "uid"
	case claims["tid"] != nil: // Entra ID
		subjectClaim = "oid"
	}
	subjectClaim = cmp.Or(subjectClaim, "sub")
	// email_verified is optional, and a provider such as Entra ID sends the address in its directory without it.
	if subjectClaim == "email" && claims["email_verified"] != nil {
		if err := claims.checkEmailVerified(); err != nil {
			return "", err
		}
	}
	identifiers := claims.listIdentifiers(subjectClaim)
	if len(identifiers) != 1 {
		return "", fmt.Errorf("%w: claim %q must hold one string or integer, which identifies the person; "+
			"have issuer %q send it in every token, or change its scopes or subject_claim", ErrNoAccess, subjectClaim, i.Name)
	}
	return identifiers[0], nil
}

// mapToSession takes the hospital from the issuer's configuration, never from a claim.
func (i *issuer) mapToSession(token *oidc.IDToken) (session Session, err error) {
	var claims claimSet
	if err := token.Claims(&claims); err != nil || token.Subject == "" {
		return Session{}, fmt.Errorf("%w: it has no subject", ErrInvalidToken)
	}
	if token.Expiry.Unix() > maxExpiry.Unix() {
		return Session{}, fmt.Errorf("%w: its exp is %d, expected seconds since 1970", ErrInvalidToken, token.Expiry.Unix())
	}
	subject, err := i.selectSubject(claims)
	if err != nil {
		return Session{}, err
	}
	newPrincipal := func(subject string) Principal {
		return Principal{Subject: i.Name + ":" + subject, Hospital: i.Hospital}
	}
	session = Session{Principal: newPrincipal(subject), ExpiresAt: token.Expiry.UTC(), claims: claims, issuerName: i.Name}
	if session.Role, err = i.selectRole(claims); err != nil {
		return Session{}, fmt.Errorf("%w to %.200q: %w", ErrNoAccess, session.Requester(), err)
	}
	if err := session.Validate(); err != nil {
		return Session{}, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	for _, name := range identifyingClaims {
		for _, alias := range claims.listIdentifiers(name) {
			session.aliases = append(session.aliases, newPrincipal(alias).Requester())
		}
	}
	return session, nil
}

func (i *issuer) selectRole(claims claimSet) (Role, error) {
	groupsClaim := cmp.Or(i.GroupsClaim, "groups")
	var groups jwt.Audience // decodes one string or a list of them
	switch encoded := claims.findClaim(groupsClaim); {
	case encoded != nil && json.Unmarshal(encoded, &groups) != nil:
		return "", fmt.Errorf("claim %q is not a list of strings", groupsClaim)
	case slices.ContainsFunc(i.ClinicianGroups, groups.Contains):
		return RoleClinician, nil
	case slices.ContainsFunc(i.AuditorGroups, groups.Contains):
		return RoleAuditor, nil
	case encoded == nil && (claims.findClaim("_claim_names."+groupsClaim) != nil || claims["hasgroups"] != nil):
		return "", fmt.Errorf("issuer %q omitted claim %q because the user has too many groups (overage); "+
			"have it send only the groups assigned to this application, or set groups_claim to application roles", i.Name, groupsClaim)
	}
	return "", fmt.Errorf("claim %q holds no clinician or auditor group of issuer %q", groupsClaim, i.Name)
}
