package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/platform/proxy"
	"tolvera.example/oncopool/internal/platform/transport"
)

const smallHandshakeTimeout = 3 * time.Second

// DiagnoseConnection tells a hospital's IT staff why a connection to peer through dial failed with err, and what to change.
// It returns "" if the cause is not in the network.
func DiagnoseConnection(ctx context.Context, dial transport.DialFunc, peer transport.Peer, err error) string {
	host, port, _ := net.SplitHostPort(peer.Address)
	if failure, isDNS := errors.AsType[*net.DNSError](err); isDNS && failure.IsNotFound {
		return fmt.Sprintf("DNS does not know %s. Check the name. If only a proxy resolves outside names, set proxy_url (enrol --proxy).", failure.Name)
	} else if isDNS {
		return fmt.Sprintf("DNS fails: no name server gave an answer for %s. Check /etc/resolv.conf and access to port 53.", failure.Name)
	}
	if refusal, isRefusal := errors.AsType[*proxy.RefusalError](err); isRefusal {
		return diagnoseProxy(refusal, port)
	}
	if failure, isCertificate := errors.AsType[*tls.CertificateVerificationError](err); isCertificate {
		if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
			return describeInterception(failure.UnverifiedCertificates[0], host)
		}
		return fmt.Sprintf("The certificate from the issuer %q is not valid. Check this host's clock.", failure.UnverifiedCertificates[0].Issuer)
	}
	if failure, isOperation := errors.AsType[*net.OpError](err); isOperation && failure.Op == "dial" {
		if errors.Is(err, syscall.ECONNREFUSED) {
			return fmt.Sprintf("The port is refused at %v: nothing listens there, or a firewall rejects it. Allow outbound TCP, or check proxy_url (enrol --proxy).", failure.Addr)
		}
		return fmt.Sprintf("%v does not respond: a firewall drops the packets, there is no route, or the host is down. Allow outbound TCP, or check proxy_url (enrol --proxy).", failure.Addr)
	}
	_, isNotTLS := errors.AsType[tls.RecordHeaderError](err)
	switch {
	case errors.Is(err, proxy.ErrNoResponse):
		return fmt.Sprintf("The proxy gives no HTTP response to CONNECT. Check that proxy_url names an HTTP proxy, and that it can reach %s.", peer.Address)
	case isNotTLS:
		return fmt.Sprintf("The response is not TLS. A captive portal, a web filter or another service answers for %s.", peer.Address)
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return fmt.Sprintf("TCP connects, and is closed during TLS. Allow %s in the filter for host names or applications.", host)
	case !isTimeout(err):
		// An interceptor that speaks only HTTP refuses the protocol before it shows a certificate. Package tls does not export the alert.
		if strings.Contains(fmt.Sprint(err), "no application protocol") {
			if certificate := fetchCertificate(ctx, dial, peer, host); certificate != nil {
				return describeInterception(certificate, host)
			}
		}
		return ""
	case fetchCertificate(ctx, dial, peer, host) != nil:
		return "Large packets are dropped: a small TLS handshake gets a response, and the usual one does not. " +
			"Allow ICMP \"fragmentation needed\", clamp the TCP MSS at the firewall, or lower this host's MTU to 1280."
	}
	return fmt.Sprintf("TCP connects, but TLS gets no response. A filter drops connections to %s, or the server is paused.", host)
}

func describeInterception(certificate *x509.Certificate, host string) string {
	return fmt.Sprintf("The certificate is issued by %q, not by the network's root: TLS is intercepted, or another server has this address. Exempt %s from TLS inspection.",
		certificate.Issuer, host)
}

func diagnoseProxy(refusal *proxy.RefusalError, port string) string {
	switch {
	case refusal.StatusCode >= http.StatusInternalServerError:
		return fmt.Sprintf("The proxy cannot resolve or reach %s. Check its DNS and its own firewall.", refusal.Address)
	case refusal.StatusCode != http.StatusProxyAuthRequired:
		return fmt.Sprintf("The proxy's policy forbids CONNECT to %s. Allow this client, that host and port %s.", refusal.Address, port)
	case !slices.ContainsFunc(refusal.Schemes, func(scheme string) bool { return strings.EqualFold(scheme, "Basic") }):
		return fmt.Sprintf("The proxy requires authentication by %s, and oncopool has only Basic. Enable Basic, or exempt this host.", strings.Join(refusal.Schemes, " or "))
	case refusal.HasCredentials:
		return "The proxy rejects the user or password for Basic authentication. Percent-encode their punctuation in proxy_url (enrol --proxy)."
	}
	return "The proxy requires Basic authentication. Put USER:PASSWORD@ before the host in proxy_url (enrol --proxy)."
}

func isTimeout(err error) bool {
	failure, isNetwork := errors.AsType[net.Error](err)
	return isNetwork && failure.Timeout()
}

// fetchCertificate returns the peer's certificate, or nil. It omits the post-quantum key share, which alone needs full-size packets.
func fetchCertificate(ctx context.Context, dial transport.DialFunc, peer transport.Peer, host string) *x509.Certificate {
	ctx, cancel := context.WithTimeout(ctx, smallHandshakeTimeout)
	defer cancel()
	stream, err := dial(ctx, peer)
	if err != nil {
		return nil
	}
	defer stream.Close()
	// No root is trusted, so the handshake ends at the certificate.
	failure, hasCertificate := errors.AsType[*tls.CertificateVerificationError](tls.Client(stream, &tls.Config{
		ServerName: host, RootCAs: x509.NewCertPool(), CurvePreferences: []tls.CurveID{tls.X25519}, NextProtos: append(transport.ListProtocols(transport.OldestVersion), "http/1.1"),
	}).HandshakeContext(ctx))
	if !hasCertificate {
		return nil
	}
	return failure.UnverifiedCertificates[0]
}
