package config

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"tolvera.example/oncopool/client"
)

// OfficerPage is the table officer_page of a site's configuration file.
type OfficerPage struct {
	// Address serves TLS, or plain HTTP if it is a loopback address and CertificateFile is empty.
	Address string `toml:"address"`
	// PublicURL is the origin that officers open.
	PublicURL       string `toml:"public_url"`
	CertificateFile string `toml:"certificate_file,omitempty"`
	KeyFile         string `toml:"key_file,omitempty"`
	// ProviderURL and the next four fields are those of OIDCIssuer.
	ProviderURL      string   `toml:"provider_url"`
	ClientID         string   `toml:"client_id"`
	ClientSecretFile string   `toml:"client_secret_file,omitempty"`
	Scopes           []string `toml:"scopes,omitempty"`
	SubjectClaim     string   `toml:"subject_claim,omitempty"`
	// Officers holds the value of the subject claim for each person who may sign in.
	Officers []string `toml:"officers"`
}

// GetIssuer returns the provider's settings.
func (p *OfficerPage) GetIssuer() OIDCIssuer {
	return OIDCIssuer{Name: p.ProviderURL, URL: p.ProviderURL, ClientID: p.ClientID, ClientSecretFile: p.ClientSecretFile, Scopes: p.Scopes, SubjectClaim: p.SubjectClaim}
}

// IsOfficer reports whether subject is listed. Only addresses are compared without letter case, because an opaque id can depend on it.
func (p *OfficerPage) IsOfficer(subject string) bool {
	isAddress := p.SubjectClaim == "email" || p.SubjectClaim == "upn"
	return slices.ContainsFunc(p.Officers, func(officer string) bool {
		// Equal lengths exclude the characters that fold to an ASCII letter, such as the Kelvin sign.
		return officer == subject || isAddress && len(officer) == len(subject) && strings.EqualFold(officer, subject)
	})
}

func (p *OfficerPage) validate() error {
	problems := []error{validateAddress("officer_page.address", p.Address), requireValue("officer_page.client_id", p.ClientID)}
	if err := client.CheckURL(p.ProviderURL); err != nil {
		problems = append(problems, fmt.Errorf("officer_page.provider_url: %w", err))
	}
	if err := client.CheckURL(p.PublicURL); err != nil {
		problems = append(problems, fmt.Errorf("officer_page.public_url: %w", err))
	} else if parsed, _ := url.Parse(p.PublicURL); strings.TrimSuffix(p.PublicURL, "/") != parsed.Scheme+"://"+parsed.Host {
		problems = append(problems, fmt.Errorf("officer_page.public_url %q must have only a scheme, a host and a port", p.PublicURL))
	}
	if (p.CertificateFile == "") != (p.KeyFile == "") || p.CertificateFile == "" && !IsLoopbackAddress(p.Address) {
		problems = append(problems, errors.New("officer_page needs certificate_file and key_file; only a loopback address can omit both"))
	}
	if len(p.Officers) == 0 || slices.Contains(p.Officers, "") {
		problems = append(problems, errors.New("officer_page.officers must list at least one person, and no empty value"))
	}
	return errors.Join(problems...)
}
