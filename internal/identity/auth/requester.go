package auth

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"tolvera.example/oncopool/internal/platform/config"
)

// ErrUnknownRequester reports a requester that no token and no provider can have.
var ErrUnknownRequester = errors.New("unknown requester")

// FoldRequester returns the form in which blocks, roles and limits compare HOSPITAL/SUBJECT:
// without letter case, in one Unicode form, and without spaces around either part.
func FoldRequester(requester string) string {
	hospital, subject, _ := strings.Cut(norm.NFC.String(strings.ToLower(norm.NFC.String(requester))), "/")
	return strings.TrimSpace(hospital) + "/" + strings.TrimSpace(subject)
}

// IsSameRequester reports whether two spellings of HOSPITAL/SUBJECT name one person.
func IsSameRequester(first, second string) bool { return FoldRequester(first) == FoldRequester(second) }

// IsSameHospital reports whether two spellings name one hospital.
func IsSameHospital(first, second string) bool {
	return first == second || IsSameRequester(first, second)
}

func isProviderName(requester string, issuer config.OIDCIssuer) bool {
	subject, hasPrefix := strings.CutPrefix(FoldRequester(requester), FoldRequester(issuer.Hospital+"/"+issuer.Name+":"))
	return hasPrefix && subject != ""
}

// CheckSingleRole returns an error if a token of records that is valid at now gives principal's requester the other role.
func CheckSingleRole(principal Principal, records []TokenRecord, now time.Time) error {
	for _, record := range records {
		if record.Role != principal.Role && now.Before(record.ExpiresAt) && IsSameRequester(record.Requester(), principal.Requester()) {
			return fmt.Errorf("%s holds the %s token %s, and one person cannot have both roles; revoke that token first", record.Requester(), record.Role, record.ID())
		}
	}
	return nil
}

// CheckKnownRequester returns ErrUnknownRequester unless requester holds a token of records, or has the hospital and
// prefix of one of issuers. holdsToken is false in the latter case, in which only the provider knows the subject.
func CheckKnownRequester(requester string, records []TokenRecord, issuers []config.OIDCIssuer) (holdsToken bool, err error) {
	if slices.ContainsFunc(records, func(record TokenRecord) bool { return IsSameRequester(record.Requester(), requester) }) {
		return true, nil
	}
	if slices.ContainsFunc(issuers, func(issuer config.OIDCIssuer) bool { return isProviderName(requester, issuer) }) {
		return false, nil
	}
	return false, fmt.Errorf("%w: %q is neither the HOSPITAL/SUBJECT of an issued token nor HOSPITAL/ISSUER:SUBJECT of a configured provider", ErrUnknownRequester, requester)
}
