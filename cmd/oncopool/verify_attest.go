package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

// maxAttestationPollInterval limits the reads that the auditors' log gets while a site reads a long audit log.
const maxAttestationPollInterval = 10 * time.Second

// attestFlags selects the sites' statements with which `verify` compares an answer.
type attestFlags struct {
	connection                      *connectionFlags
	shouldAskSites                  bool
	inputFile, outputFile, rootFile string
	timeout                         time.Duration
}

func addAttestFlags(command *cobra.Command, connection *connectionFlags) *attestFlags {
	f, flags := &attestFlags{connection: connection}, command.Flags()
	flags.BoolVar(&f.shouldAskSites, "attest", false, "also ask each site to confirm, with its signature, what it sent")
	flags.DurationVar(&f.timeout, "attest-timeout", 10*time.Minute, "time after which a site that is still reading its log is unconfirmed")
	flags.StringVar(&f.outputFile, "save-attestations", "", "with --attest, write the signed statements to this `file`")
	flags.StringVar(&f.inputFile, "attestations", "", "check the statements in this `file` from --save-attestations, and ask no site")
	flags.StringVar(&f.rootFile, "network-root", "", "`file` of the network's root certificate, ca.pem (default: --ca-file, or the cluster's)")
	command.MarkFlagsMutuallyExclusive("attest", "attestations")
	return f
}

// loadRoots returns nil if no statement is to be checked. The root never comes from a coordinator, whose honesty is in question.
func (f *attestFlags) loadRoots() (*x509.CertPool, error) {
	if f.outputFile != "" && !f.shouldAskSites {
		return nil, errors.New("--save-attestations needs --attest")
	}
	if !f.shouldAskSites && f.inputFile == "" {
		return nil, nil
	}
	if rootFile := cmp.Or(f.rootFile, f.connection.caFile); rootFile != "" {
		return pki.LoadPool(rootFile)
	}
	if f.connection.clusterDirectory == "" {
		return nil, errors.New("the sites' signatures need --network-root FILE; get ca.pem from the network's operator")
	}
	cluster, err := manifest.Read(f.connection.clusterDirectory)
	if err != nil {
		return nil, err
	}
	return pki.LoadPool(cluster.CAFile)
}

// checkAttestations prints each site that is not confirmed, and returns an error if there is a discrepancy.
func (f *attestFlags) checkAttestations(command *cobra.Command, verified *client.Answer, packetsJSON []byte, roots *x509.CertPool) error {
	packets, err := answer.ParsePackets(packetsJSON)
	if err != nil {
		return err
	}
	query := packets.Inputs
	bundle, err := f.loadBundle(command.Context(), verified.QueryID, len(query.ListStrata()))
	if err != nil {
		return err
	}
	findings, err := bundle.CheckAnswer(query, roots)
	if err != nil {
		return err
	}
	return errors.Join(reportFindings(command.OutOrStdout(), findings, query.Sites), f.saveBundle(bundle))
}

func (f *attestFlags) loadBundle(ctx context.Context, queryID string, stratumCount int) (*attestation.Bundle, error) {
	if !f.shouldAskSites {
		bundle := &attestation.Bundle{}
		return bundle, durable.ReadJSON(f.inputFile, attestation.BundleVersion, bundle)
	}
	apiClient, err := f.connection.newClient(auth.RoleAuditor)
	if err != nil {
		return nil, err
	}
	bundle := &attestation.Bundle{Version: attestation.BundleVersion, QueryID: queryID, Nonce: rand.Text(), RequestedAt: time.Now().UTC()}
	statements := make([][]client.SiteAttestation, stratumCount)
	for index := range statements {
		if statements[index], err = f.pollStatements(ctx, apiClient, bundle, index); err != nil {
			return nil, err
		}
	}
	bundle.Sites = statements[0]
	bundle.Strata = statements[1:]
	return bundle, nil
}

// pollStatements waits at most f.timeout for the statements on one stratum.
func (f *attestFlags) pollStatements(
	ctx context.Context, apiClient *client.Client, bundle *attestation.Bundle, stratumIndex int,
) ([]client.SiteAttestation, error) {
	startedAt := time.Now()
	isPending := func(site client.SiteAttestation) bool { return site.IsPending }
	for {
		sites, err := apiClient.GetStratumAttestations(ctx, bundle.QueryID, stratumIndex, bundle.Nonce)
		if hasStatus(err, http.StatusNotFound) {
			return nil, fmt.Errorf("--attest needs a saved answer and a coordinator of this release: %w", err)
		}
		elapsed := time.Since(startedAt)
		if err != nil || !slices.ContainsFunc(sites, isPending) || elapsed >= f.timeout {
			return sites, err
		}
		select {
		case <-time.After(min(elapsed/2, maxAttestationPollInterval, f.timeout-elapsed)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (f *attestFlags) saveBundle(bundle *attestation.Bundle) error {
	if f.outputFile == "" {
		return nil
	}
	data, err := json.MarshalIndent(bundle, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(f.outputFile, append(data, '\n'), 0o600)
}

func reportFindings(output io.Writer, findings []attestation.Finding, sites []evidence.SiteResult) error {
	text, counts := &bytes.Buffer{}, map[attestation.Verdict]int{}
	for _, finding := range findings {
		counts[finding.Verdict]++
		if finding.Verdict != attestation.VerdictConfirmed {
			fmt.Fprintf(text, "%s: %s: %s\n", finding.Site, finding.Verdict, strings.Join(strings.Fields(finding.Detail), " "))
		}
	}
	fmt.Fprintf(text, "attested: %d of %d sites confirm their part in the answer\n", counts[attestation.VerdictConfirmed], len(findings))
	var withheldCount, withheldBound int32
	for index := range sites {
		if sites[index].IsWithheld() {
			withheldCount, withheldBound = withheldCount+1, withheldBound+sites[index].WithheldBound
		}
	}
	if withheldCount > 0 {
		fmt.Fprintf(text, "withheld: %d of %d sites, with at most %d patients in all; a site confirms that it sent no packet, and not its bound\n", withheldCount, len(sites), withheldBound)
	}
	err := answertext.WritePrintable(output, text)
	if count := counts[attestation.VerdictDiscrepancy]; count > 0 {
		return fmt.Errorf("%w: there is a discrepancy at %d of %d sites", answer.ErrMismatch, count, len(findings))
	}
	return err
}
