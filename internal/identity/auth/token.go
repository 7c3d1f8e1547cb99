// Package auth identifies the holder of a bearer token: a token that an operator
// issued, or a JWT from a hospital's OpenID Connect provider.
package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"tolvera.example/oncopool/internal/platform/durable"
)

// Role is what a principal may do. Nobody has both: a person who could choose
// profiles and read their packets could reconstruct patients' outcomes.
type Role string

// The roles.
const (
	RoleClinician Role = "clinician" // submits queries and reads the hospital's answers
	RoleAuditor   Role = "auditor"   // reads every answer and its packets
)

const (
	formatVersion = 1
	tokenPrefix   = "onc_"
	tokenIDLength = 12
	maxNameLength = 128
)

// Principal is an authenticated person or service.
type Principal struct {
	Subject  string `json:"subject"`
	Hospital string `json:"hospital"`
	Role     Role   `json:"role"`
	// Unlimited exempts a token that stands for many clinicians from requester limits.
	Unlimited bool `json:"unlimited,omitempty"`
	// PerUser lets a service name the person behind each request, who is then a requester with its own limits.
	PerUser bool `json:"per_user,omitempty"`
}

// Requester returns "HOSPITAL/SUBJECT", the name that limits and audit logs use.
func (p Principal) Requester() string { return p.Hospital + "/" + p.Subject }

// Validate checks the role, and that Requester is unambiguous and printable.
func (p Principal) Validate() error {
	isInvalid := func(name string) bool { return name == "" || len(name) > maxNameLength || !isPrintable(name) }
	switch {
	case isInvalid(p.Subject):
		return fmt.Errorf("subject %q must be 1 to %d bytes of printable UTF-8", p.Subject, maxNameLength)
	case isInvalid(p.Hospital) || strings.Contains(p.Hospital, "/"):
		return fmt.Errorf("hospital %q must be 1 to %d bytes of printable UTF-8 without a slash", p.Hospital, maxNameLength)
	case p.Role != RoleClinician && p.Role != RoleAuditor:
		return fmt.Errorf("role %q must be %q or %q", p.Role, RoleClinician, RoleAuditor)
	}
	return nil
}

// isPrintable requires valid UTF-8, because JSON would store another name.
func isPrintable(name string) bool {
	return utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
}

// Session is a principal and the expiry of its token.
type Session struct {
	Principal
	ExpiresAt time.Time `json:"expires_at"`
	// aliases holds the requester under each of a JWT's identifyingClaims.
	aliases []string
	// claims is nil except in a JWT that this process has verified. issuerName is then that of its provider.
	claims     claimSet
	issuerName string
}

// IsFromProvider reports whether the token is a JWT, which the registry does not list.
func (s *Session) IsFromProvider() bool { return len(s.aliases) > 0 }

// GetIssuerName returns the name of the provider of a JWT, or "".
func (s *Session) GetIssuerName() string { return s.issuerName }

// ListEarlierNames returns the other names under which the holder of a JWT was a requester if subject_claim was absent or one of formerClaims.
func (s *Session) ListEarlierNames(formerClaims []string) []string {
	return s.listOtherNames(slices.Concat(defaultSubjectClaims, formerClaims)...)
}

// ListVerifiedAddresses returns the names, other than the requester, of the email addresses that the provider of a JWT has verified.
func (s *Session) ListVerifiedAddresses() []string {
	if s.claims["email_verified"] == nil || s.claims.checkEmailVerified() != nil {
		return nil
	}
	return s.listOtherNames("email")
}

func (s *Session) listOtherNames(claimNames ...string) (names []string) {
	for _, claimName := range claimNames {
		for _, identifier := range s.claims.listIdentifiers(claimName) {
			other := Principal{Subject: s.issuerName + ":" + identifier, Hospital: s.Hospital, Role: s.Role}
			if name := other.Requester(); other.Validate() == nil && !IsSameRequester(name, s.Requester()) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// ListNames returns every HOSPITAL/SUBJECT by which the token names its holder.
func (s *Session) ListNames() []string { return append([]string{s.Requester()}, s.aliases...) }

// ListValidNames returns the distinct ListNames that pass Validate. No query was submitted under any other.
func (s *Session) ListValidNames() []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(s.ListNames()))), func(name string) bool {
		hospital, subject, _ := strings.Cut(name, "/")
		return Principal{Subject: subject, Hospital: hospital, Role: s.Role}.Validate() != nil
	})
}

// TokenRecord is the stored form of an issued token. It does not reveal the token.
type TokenRecord struct {
	SHA256 string `json:"sha256"`
	Session
}

// ID returns the short name by which an operator lists and revokes the token.
func (r TokenRecord) ID() string { return r.SHA256[:min(tokenIDLength, len(r.SHA256))] }

// CheckUsable returns why no coordinator accepts the token of r, or nil.
func (r TokenRecord) CheckUsable() error {
	if len(r.SHA256) != 2*sha256.Size {
		return fmt.Errorf("sha256 %q must be %d hex digits", r.SHA256, 2*sha256.Size)
	}
	return r.Validate()
}

// GenerateToken returns a new random token and its record.
func GenerateToken(principal Principal, expiresAt time.Time) (string, TokenRecord) {
	token := tokenPrefix + rand.Text()
	return token, TokenRecord{hashToken(token), Session{Principal: principal, ExpiresAt: expiresAt.UTC().Truncate(time.Second)}}
}

// ComputeTokenID returns the TokenRecord.ID of token, which is safe to log.
func ComputeTokenID(token string) string { return hashToken(token)[:tokenIDLength] }

func hashToken(token string) string {
	digest := sha256.Sum256([]byte(token))
	return hex.EncodeToString(digest[:])
}

type tokenFile struct {
	Version int           `json:"version"`
	Tokens  []TokenRecord `json:"tokens"`
}

// WriteTokenFile atomically replaces the token file at path.
func WriteTokenFile(path string, records []TokenRecord) error {
	data, err := json.MarshalIndent(tokenFile{formatVersion, records}, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(data, '\n'), 0o600)
}

// LoadTokenFile reads and validates the token file at path.
func LoadTokenFile(path string) ([]TokenRecord, error) {
	var file tokenFile
	if err := durable.ReadJSON(path, formatVersion, &file); err != nil {
		return nil, err
	}
	for index, record := range file.Tokens {
		if err := record.CheckUsable(); err != nil {
			return nil, fmt.Errorf("%s: tokens[%d]: %w", path, index, err)
		}
	}
	return file.Tokens, nil
}
