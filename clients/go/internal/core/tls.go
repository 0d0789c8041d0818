package core

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"strings"
	"sync"
)

var identityPattern = regexp.MustCompile(`^viewstamp://(node|client)/[A-Za-z0-9][\w.-]{0,252}$`)

// TLSFiles has the fields of viewstamp.TLSFiles.
type TLSFiles struct {
	CAFile             string
	CertificateFile    string
	KeyFile            string
	RevocationListFile string
}

// TLSState holds the latest valid contents of a client's files. It has its own mutex.
type TLSState struct {
	files TLSFiles

	mutex       sync.Mutex
	roots       *x509.CertPool
	certificate *tls.Certificate
	// In hexadecimal. It only grows, so that a half-written file trusts no node again.
	revokedSerialNumbers map[string]bool
}

// LoadTLS reads files, and fails if one is invalid.
func LoadTLS(files TLSFiles) (*TLSState, error) {
	if (files.CertificateFile == "") != (files.KeyFile == "") {
		return nil, fmt.Errorf("CertificateFile=%q and KeyFile=%q must both be set, or neither", files.CertificateFile, files.KeyFile)
	}
	s := &TLSState{files: files, revokedSerialNumbers: map[string]bool{}}
	if err := s.readRevocationList(); err != nil {
		return nil, err
	}
	return s, s.readCertificates()
}

// createConfig reads the files again. It keeps the earlier contents of files that are invalid, as during their rotation.
func (s *TLSState) createConfig() *tls.Config {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.readRevocationList()
	_ = s.readCertificates()
	roots, certificate := s.roots, s.certificate
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The default verification needs a host name. VerifyConnection checks the chain and the node's identity instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := s.verifyNode(state.PeerCertificates, roots); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
		// With Config.Certificates, a certificate of another CA would be omitted without an error.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}
}

func (s *TLSState) verifyNode(certificates []*x509.Certificate, roots *x509.CertPool) error {
	intermediates := x509.NewCertPool()
	for _, certificate := range certificates[1:] {
		intermediates.AddCert(certificate)
	}
	chains, err := certificates[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: intermediates})
	if err != nil {
		return err
	}
	var identities []string
	for _, uri := range certificates[0].URIs {
		if identityPattern.MatchString(uri.String()) {
			identities = append(identities, uri.String())
		}
	}
	// The same CA signs the certificates of clients.
	if len(identities) != 1 || !strings.HasPrefix(identities[0], "viewstamp://node/") {
		return fmt.Errorf("the server's certificate names %q, not one node", identities)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, chain := range chains {
		for _, certificate := range chain {
			if serialNumber := certificate.SerialNumber.Text(16); s.revokedSerialNumbers[serialNumber] {
				return fmt.Errorf("the certificate with serial=%s is revoked", serialNumber)
			}
		}
	}
	return nil
}

func (s *TLSState) readCertificates() error {
	content, err := os.ReadFile(s.files.CAFile)
	if err != nil {
		return fmt.Errorf("cannot read CAFile=%q: %w", s.files.CAFile, err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return fmt.Errorf("CAFile=%q contains no PEM certificate", s.files.CAFile)
	}
	var certificate tls.Certificate
	if s.files.CertificateFile != "" {
		if certificate, err = tls.LoadX509KeyPair(s.files.CertificateFile, s.files.KeyFile); err != nil {
			return fmt.Errorf("cannot load CertificateFile=%q with KeyFile=%q: %w", s.files.CertificateFile, s.files.KeyFile, err)
		}
	}
	s.roots, s.certificate = roots, &certificate
	return nil
}

func (s *TLSState) readRevocationList() error {
	if s.files.RevocationListFile == "" {
		return nil
	}
	content, err := os.ReadFile(s.files.RevocationListFile)
	if err != nil {
		return fmt.Errorf("cannot read RevocationListFile=%q: %w", s.files.RevocationListFile, err)
	}
	for _, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		number, ok := new(big.Int).SetString(strings.ReplaceAll(strings.TrimPrefix(line, "serial="), ":", ""), 16)
		if !ok {
			return fmt.Errorf("RevocationListFile=%q has the line %q, which is no hexadecimal number", s.files.RevocationListFile, line)
		}
		s.revokedSerialNumbers[number.Text(16)] = true
	}
	return nil
}
