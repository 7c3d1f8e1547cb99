package authority

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	// maxSnapshotAge bounds how long a change in the directory goes unnoticed.
	maxSnapshotAge = time.Second
	// Enrolments are unauthenticated and each one reads the registry.
	maxEnrolmentRate  = 20
	maxEnrolmentBurst = 200
)

type server struct {
	directory        *Directory
	logger           *slog.Logger
	enrolmentLimiter *rate.Limiter

	mutex    sync.Mutex
	snapshot *snapshot
	readAt   time.Time
	// contacts holds each node's last request for an update, by name.
	contacts map[string]contact
}

// Serve answers enrolments, renewals and update requests until ctx is done.
func (d *Directory) Serve(ctx context.Context, listener net.Listener, logger *slog.Logger) error {
	defer listener.Close()
	// The service's key exists only in this process.
	key, err := pki.GenerateKey()
	if err != nil {
		return err
	}
	identity := transport.Identity{Role: pki.RoleAuthority, Name: serviceName, Region: serviceName}
	certificate, err := d.root.Sign(pki.Request{Identity: identity, Lifetime: pki.AuthorityLifetime}, key.Public())
	if err != nil {
		return err
	}
	s := &server{directory: d, logger: logger, contacts: map[string]contact{}, enrolmentLimiter: rate.NewLimiter(maxEnrolmentRate, maxEnrolmentBurst)}
	if _, err := s.getSnapshot(maxSnapshotAge); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("POST "+enrolPath, newHandler(s, maxRequestBytes, s.enrol))
	mux.Handle("POST "+renewPath, newHandler(s, maxRequestBytes, s.renew))
	mux.Handle("POST "+updatePath, newHandler(s, maxRequestBytes, s.getUpdate))
	mux.Handle("POST "+recoverPath, newHandler(s, maxRecoverRequestBytes, s.recoverRevocations))
	mux.Handle("POST "+versionsPath, newHandler(s, maxRequestBytes, s.getVersions))
	// Close does not wait for the handlers, which write to the directory.
	var connections sync.WaitGroup
	defer connections.Wait()
	httpServer := &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: time.Minute, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connections.Add(1)
			case http.StateClosed:
				connections.Done()
			}
		},
	}
	defer httpServer.Close()
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	logger.Info("serving", "address", listener.Addr().String())
	err = httpServer.Serve(tls.NewListener(listener, &tls.Config{
		MinVersion: tls.VersionTLS13, ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: pki.NewPool(d.root.Certificate),
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate.Raw}, PrivateKey: key}},
	}))
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// newHandler adapts handle to HTTP. handle receives the verified client
// certificate, which is nil only on enrolPath.
func newHandler[Request, Response any](s *server, maxBodyBytes int64, handle func(*x509.Certificate, Request) (Response, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var peer *x509.Certificate
		switch {
		case request.URL.Path == enrolPath:
			if !s.enrolmentLimiter.Allow() {
				http.Error(writer, "too many enrolments; try again in a minute", http.StatusTooManyRequests)
				return
			}
		case len(request.TLS.PeerCertificates) == 0:
			http.Error(writer, "a client certificate is required", http.StatusUnauthorized)
			return
		default:
			peer = request.TLS.PeerCertificates[0]
		}
		var body Request
		if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxBodyBytes)).Decode(&body); err != nil {
			http.Error(writer, "malformed request: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := handle(peer, body)
		switch {
		case err == nil:
			_ = json.NewEncoder(writer).Encode(response)
		case errors.Is(err, errRefused):
			s.logger.Warn("request refused", "path", request.URL.Path, "remote_address", request.RemoteAddr, "error", err)
			http.Error(writer, err.Error(), http.StatusForbidden)
		default:
			s.logger.Error("request failed", "path", request.URL.Path, "error", err)
			http.Error(writer, "the authority failed; see its log", http.StatusInternalServerError)
		}
	}
}

func (s *server) getSnapshot(maxAge time.Duration) (*snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.snapshot != nil && time.Since(s.readAt) < maxAge {
		return s.snapshot, nil
	}
	current, err := s.directory.readSnapshot(s.snapshot)
	if err != nil {
		return nil, err
	}
	if current.filesError != nil && (s.snapshot == nil || s.snapshot.filesDigest != current.filesDigest) {
		s.logger.Warn("the shared files are withheld from nodes", "error", current.filesError)
	}
	s.snapshot, s.readAt = current, time.Now()
	return current, nil
}

func (s *server) enrol(_ *x509.Certificate, request certificateRequest) (*certificateResponse, error) {
	publicKey, err := parseCSR(request.CSR)
	if err != nil {
		return nil, err
	}
	current, err := s.getSnapshot(0)
	if err != nil {
		return nil, err
	}
	if current.filesError != nil {
		return nil, fmt.Errorf("%w: the network is not set up yet, and the token is still unused: %w", errRefused, current.filesError)
	}
	certificate, err := s.directory.redeemToken(request.Secret, publicKey)
	if err != nil {
		return nil, err
	}
	s.logger.Info("enrolled", "node", certificate.Subject.CommonName, "fingerprint", pki.ComputeFingerprint(certificate))
	return &certificateResponse{Certificate: certificate.Raw, Update: current.buildUpdate(certificate, updateRequest{})}, nil
}

func (s *server) renew(peer *x509.Certificate, request certificateRequest) (*certificateResponse, error) {
	publicKey, err := parseCSR(request.CSR)
	if err != nil {
		return nil, err
	}
	certificate, err := s.directory.renew(peer, publicKey)
	if err != nil {
		return nil, err
	}
	s.logger.Info("renewed", "node", certificate.Subject.CommonName, "expires_at", certificate.NotAfter)
	return &certificateResponse{Certificate: certificate.Raw}, nil
}

func (s *server) getUpdate(peer *x509.Certificate, held updateRequest) (*update, error) {
	s.recordContact(peer, held)
	current, err := s.getSnapshot(maxSnapshotAge)
	if err != nil {
		return nil, err
	}
	if current.filesError == nil && current.registry.lacksEnrolment(peer) {
		isChanged, err := s.directory.recoverEnrolment(peer)
		if err != nil {
			return nil, err
		}
		if isChanged {
			s.logger.Warn("recovered an enrolment that the registry lacked", "node", peer.Subject.CommonName, "fingerprint", pki.ComputeFingerprint(peer))
		}
	}
	if current.registry.lacksRenewal(peer) {
		// A failure must not withhold the revocations from the node.
		if isChanged, err := s.directory.recoverRenewal(peer); err != nil {
			s.logger.Error("a renewal that the registry lacks was not recorded", "node", peer.Subject.CommonName, "error", err)
		} else if isChanged {
			s.logger.Warn("recovered a renewal that the registry lacked", "node", peer.Subject.CommonName, "fingerprint", pki.ComputeFingerprint(peer))
		}
	}
	return current.buildUpdate(peer, held), nil
}

func (s *server) recoverRevocations(peer *x509.Certificate, request recoverRequest) (struct{}, error) {
	isChanged, err := s.directory.recoverRevocations(request.Revocations)
	if isChanged && err == nil {
		s.logger.Warn("recovered revocations that the registry lacked", "node", peer.Subject.CommonName)
	}
	return struct{}{}, err
}

func parseCSR(encoded []byte) (crypto.PublicKey, error) {
	request, err := x509.ParseCertificateRequest(encoded)
	if err == nil {
		err = request.CheckSignature()
	}
	if err != nil {
		return nil, fmt.Errorf("%w: invalid csr: %w", errRefused, err)
	}
	if key, isECDSA := request.PublicKey.(*ecdsa.PublicKey); !isECDSA || key.Curve != elliptic.P256() {
		return nil, fmt.Errorf("%w: the key in csr must be ECDSA P-256", errRefused)
	}
	return request.PublicKey, nil
}
