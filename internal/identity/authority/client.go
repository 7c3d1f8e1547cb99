package authority

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	requestTimeout = 20 * time.Second
	// moveTimeout is how long an update waits for a response from a new address. The next update, with its revocations, must not be late.
	moveTimeout = 500 * time.Millisecond
	// withdrawnSuffix is added to a node's copy of a shared file that the authority no longer has.
	withdrawnSuffix = ".withdrawn"
)

// ErrMovePending reports files that a later Update may accept, because the authority's new address has not responded yet.
var ErrMovePending = errors.New("it has not responded yet")

// Client keeps one node's credentials and shared files current. It is not safe
// for concurrent use.
type Client struct {
	address     string
	dial        transport.DialFunc
	httpClient  *http.Client
	credentials *pki.Credentials
	filesDigest string
	// networkFile and networkFileErr are the results of GetNetworkFile.
	networkFile    []byte
	networkFileErr error
	// move is nil unless the first request to a new address has no result that checkFiles has taken.
	move *pendingMove
}

type pendingMove struct {
	address string
	result  chan error
}

// NewClient returns a client of the authority at address.
func NewClient(address string, dial transport.DialFunc, credentials *pki.Credentials) *Client {
	client := newClient(address, dial, credentials.ClientTLSConfig(serviceName))
	client.credentials = credentials
	return client
}

func newClient(address string, dial transport.DialFunc, tlsConfig *tls.Config) *Client {
	return &Client{address: address, dial: dial, httpClient: &http.Client{Timeout: requestTimeout, Transport: &http.Transport{
		TLSClientConfig: tlsConfig,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return dial(ctx, transport.Peer{Name: serviceName, Address: address})
		},
	}}}
}

// Close closes the client's connection.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

// Update fetches and applies the revocation list and the shared files, which it
// keeps in directory. It returns the names of the files that changed. An authority
// that was restored from a backup is sent the revocations that it lacks.
func (c *Client) Update(ctx context.Context, directory string) ([]string, error) {
	response, err := c.fetchUpdate(ctx)
	if err != nil {
		return nil, err
	}
	sentNetwork := response.Files[config.NetworkFileName]
	filesErr := c.checkFiles(ctx, response.Files, directory)
	if filesErr != nil {
		filesErr, response.Files, response.FilesDigest = fmt.Errorf("the authority's files are refused: %w", filesErr), nil, ""
	}
	changedNames, err := response.apply(c.credentials, directory)
	if err == nil && response.FilesDigest != "" {
		c.filesDigest = response.FilesDigest
	}
	switch cause := cmp.Or(filesErr, err); {
	case sentNetwork == nil:
	case hasContent(filepath.Join(directory, config.NetworkFileName), sentNetwork):
		c.networkFile, c.networkFileErr = sentNetwork, nil
	case config.IsNodeFault(cause):
		// With the earlier digest, a revert would look like files that the authority withholds.
		c.networkFile, c.networkFileErr, c.filesDigest = sentNetwork, cause, ""
	}
	if lists := c.credentials.EncodeRevocationsBeyond(response.RevocationNumber); lists != nil && err == nil {
		err = c.post(ctx, recoverPath, recoverRequest{Revocations: lists}, &struct{}{})
	}
	return changedNames, errors.Join(err, filesErr)
}

// GetNetworkFile returns the latest network file from Update that the other nodes accept, or nil, and why this node could not store it.
func (c *Client) GetNetworkFile() (content []byte, storeErr error) {
	return c.networkFile, c.networkFileErr
}

func hasContent(path string, expected []byte) bool {
	existing, err := os.ReadFile(path)
	return err == nil && bytes.Equal(existing, expected)
}

// Clone returns a client for another goroutine, which has its own connection.
func (c *Client) Clone() *Client {
	clone := NewClient(c.address, c.dial, c.credentials)
	clone.filesDigest = c.filesDigest
	return clone
}

// UpdateRevocations puts the authority's revocation list in force. Unlike Update, it does not use the disk.
func (c *Client) UpdateRevocations(ctx context.Context) error {
	_, err := c.fetchUpdate(ctx)
	return err
}

// fetchUpdate adopts the revocations of the response before anything can wait for the disk.
func (c *Client) fetchUpdate(ctx context.Context) (response update, err error) {
	held := updateRequest{RevocationNumber: c.credentials.GetRevocationNumber(), FilesDigest: c.filesDigest, NewestVersion: transport.NewestVersion}
	if err = c.post(ctx, updatePath, held, &response); err == nil && response.Revocations != nil {
		err = c.credentials.AdoptRevocations(response.Revocations)
	}
	return response, err
}

// checkFiles returns an error unless the node could start with files and then reach the authority,
// through which a revert would come. If they name another address of the authority, c moves to it.
func (c *Client) checkFiles(ctx context.Context, files map[string][]byte, directory string) error {
	if len(files) == 0 {
		return nil
	}
	address, err := config.ParseAuthorityAddress(files[config.NetworkFileName])
	isMove := err == nil && address != c.address
	// Every node refuses a silent address, so a fault of this node's disk must not hide that.
	if isMove {
		if err := c.probeAddress(ctx, address); err != nil {
			return fmt.Errorf("authority_address %q: %w", address, err)
		}
	}
	stagingDirectory, err := os.MkdirTemp(directory, ".staged-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(stagingDirectory)
	for _, name := range listSharedFileNames() {
		if data, isSent := files[name]; isSent {
			err = errors.Join(err, os.WriteFile(filepath.Join(stagingDirectory, name), data, 0o600))
		}
	}
	_, loadErr := config.LoadNodeNetwork(filepath.Join(stagingDirectory, config.NetworkFileName), c.credentials.Identity())
	if err = errors.Join(err, loadErr); err != nil || !isMove {
		return err
	}
	c.Close()
	*c = *NewClient(address, c.dial, c.credentials)
	return nil
}

// probeAddress returns nil if the authority responds at address. A request that outlasts moveTimeout gives its result to a later call.
func (c *Client) probeAddress(ctx context.Context, address string) error {
	if c.move == nil || c.move.address != address {
		moved, result := NewClient(address, c.dial, c.credentials), make(chan error, 1)
		c.move = &pendingMove{address, result}
		go func() {
			defer moved.Close()
			result <- moved.post(ctx, updatePath, updateRequest{}, &update{})
		}()
	}
	select {
	case err := <-c.move.result:
		c.move = nil
		return err
	case <-time.After(moveTimeout):
		return ErrMovePending
	}
}

func (u *update) apply(credentials *pki.Credentials, directory string) (changedNames []string, err error) {
	if u.Revocations != nil {
		if err := credentials.ApplyRevocations(u.Revocations); err != nil {
			return nil, err
		}
	}
	if u.CatalogKey != nil {
		if err := pki.WriteCatalogKey(credentials.Directory(), u.CatalogKey); err != nil {
			return nil, err
		}
	}
	if u.BackupKey != nil {
		if err := pki.WriteBackupKey(credentials.Directory(), u.BackupKey); err != nil {
			return nil, err
		}
	}
	if u.IsStoreFounded {
		if err := RecordStoreFounded(credentials.Directory()); err != nil {
			return nil, err
		}
	}
	// Only known names are written, so the authority cannot choose a path.
	for _, name := range listSharedFileNames() {
		data, isSent := u.Files[name]
		if !isSent {
			continue
		}
		path := filepath.Join(directory, name)
		if hasContent(path, data) {
			continue
		}
		if err := durable.WriteFile(path, data, 0o644); err != nil {
			return changedNames, err
		}
		changedNames = append(changedNames, name)
	}
	withdrawnNames, err := u.withdrawFiles(directory)
	return append(changedNames, withdrawnNames...), err
}

// withdrawFiles renames the definition files that u lacks, which would otherwise stay in the node's definition.
func (u *update) withdrawFiles(directory string) (withdrawnNames []string, err error) {
	for _, name := range config.DefinitionFileNames {
		if _, isSent := u.Files[name]; isSent || len(u.Files) == 0 {
			continue
		}
		path := filepath.Join(directory, name)
		if err := os.Rename(path, path+withdrawnSuffix); err == nil {
			withdrawnNames = append(withdrawnNames, name)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return withdrawnNames, err
		}
	}
	return withdrawnNames, nil
}

// Renew replaces the node's key and certificate.
func (c *Client) Renew(ctx context.Context) error {
	key, certificate, _, err := c.requestCertificate(ctx, renewPath, "")
	if err != nil {
		return err
	}
	// The next request must present the new certificate.
	defer c.Close()
	return c.credentials.ReplaceKeyPair(certificate, key)
}

// requestCertificate generates a key, which never leaves this host, and has it signed.
func (c *Client) requestCertificate(ctx context.Context, path, secret string) (*ecdsa.PrivateKey, *x509.Certificate, *update, error) {
	key, err := pki.GenerateKey()
	if err != nil {
		return nil, nil, nil, err
	}
	csr, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	if err != nil {
		return nil, nil, nil, err
	}
	response := certificateResponse{Update: &update{}}
	if err := c.post(ctx, path, certificateRequest{Secret: secret, CSR: csr}, &response); err != nil {
		return nil, nil, nil, err
	}
	certificate, err := x509.ParseCertificate(response.Certificate)
	return key, certificate, response.Update, err
}

func (c *Client) post(ctx context.Context, path string, body, result any) error {
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.address+path, bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return fmt.Errorf("reach the authority: %w", err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return fmt.Errorf("read the authority's response: %w", err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("authority at %s: %s", c.address, strings.TrimSpace(string(data)))
	}
	return json.Unmarshal(data, result)
}
