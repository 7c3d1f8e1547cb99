package auth

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"
)

// identifyingClaims can name the holder of a JWT. A block applies if it matches any of them,
// because the operator may know a person by another name than the token's subject.
var identifyingClaims = []string{"sub", "uid", "oid", "preferred_username", "upn", "email"}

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

// getText returns "" for a claim that is absent or not a string.
func (c claimSet) getText(path string) (text string) {
	_ = json.Unmarshal(c.findClaim(path), &text)
	return text
}

// selectSubject returns an identifier that a person's ID tokens and access tokens share. Their sub claims can differ:
// Okta puts the login name in an access token's, and Microsoft Entra ID gives each application its own.
func (i *issuer) selectSubject(claims claimSet) string {
	subjectClaim := i.SubjectClaim
	switch {
	case subjectClaim != "" || i.APIAudience == "":
	case claims["cid"] != nil: // Okta
		subjectClaim = "uid"
	case claims["tid"] != nil: // Entra ID
		subjectClaim = "oid"
	}
	return cmp.Or(claims.getText(cmp.Or(subjectClaim, "sub")), claims.getText("sub"))
}

// mapToSession takes the hospital from the issuer's configuration, never from a claim.
// aliases holds the requester under each of identifyingClaims.
func (i *issuer) mapToSession(token *oidc.IDToken) (session Session, aliases []string, err error) {
	var claims claimSet
	if err := token.Claims(&claims); err != nil || token.Subject == "" {
		return Session{}, nil, fmt.Errorf("%w: it has no subject", ErrInvalidToken)
	}
	newPrincipal := func(subject string) Principal {
		return Principal{Subject: i.Name + ":" + subject, Hospital: i.Hospital}
	}
	session = Session{newPrincipal(i.selectSubject(claims)), token.Expiry.UTC()}
	if session.Role, err = i.selectRole(claims); err != nil {
		return Session{}, nil, fmt.Errorf("%w to %.200q: %w", ErrNoAccess, session.Requester(), err)
	}
	if err := session.Validate(); err != nil {
		return Session{}, nil, fmt.Errorf("%w: %w", ErrInvalidToken, err)
	}
	for _, name := range identifyingClaims {
		if alias := claims.getText(name); alias != "" {
			aliases = append(aliases, newPrincipal(alias).Requester())
		}
	}
	return session, aliases, nil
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
