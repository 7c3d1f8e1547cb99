package pki

import (
	"crypto/tls"
	"sync/atomic"
)

// CertificateFiles is a listener's certificate and key, which another program renews without a restart of this one.
type CertificateFiles struct {
	certificateFile, keyFile string
	lastValid                atomic.Pointer[tls.Certificate]
}

// OpenCertificateFiles returns an error unless the files hold a matching pair.
func OpenCertificateFiles(certificateFile, keyFile string) (*CertificateFiles, error) {
	files := &CertificateFiles{certificateFile: certificateFile, keyFile: keyFile}
	return files, files.reloadPair()
}

// GetCertificate implements tls.Config.GetCertificate. A renewal replaces the two files
// one after the other, so the last valid pair stays in use while they do not match.
func (f *CertificateFiles) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	_ = f.reloadPair()
	return f.lastValid.Load(), nil
}

func (f *CertificateFiles) reloadPair() error {
	pair, err := tls.LoadX509KeyPair(f.certificateFile, f.keyFile)
	if err == nil {
		f.lastValid.Store(&pair)
	}
	return err
}
