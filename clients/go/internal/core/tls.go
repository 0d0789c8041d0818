package core

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"
)

const (
	tokenFileVariable = "VIEWSTAMP_ACCESS_TOKEN_FILE"
	// trustCheckInterval is the period of each open connection's check for a changed CA file or revocation list.
	trustCheckInterval = 500 * time.Millisecond
)

var (
	identityPattern       = regexp.MustCompile(`^viewstamp://(node|client)/[A-Za-z0-9][\w.-]{0,252}$`)
	secretPattern         = regexp.MustCompile(`-----BEGIN|^\s*viewstamp_[\w-]{43}\s*$`)
	revocationLinePattern = regexp.MustCompile(`^(?:serial=)?([[:xdigit:]][[:xdigit:]:]*)$`)
	lineEndPattern        = regexp.MustCompile(`\r\n?|\n`)
	// What an invalid line probably means to revoke.
	serialNumberPattern = regexp.MustCompile(`[[:xdigit:]][[:xdigit:]:]{7,}`)
)

// TLSFiles has the fields of viewstamp.TLSFiles.
type TLSFiles struct {
	CAFile             string
	CertificateFile    string
	KeyFile            string
	RevocationListFile string
}

// TLSState holds the latest valid contents of a client's files, and its access token. It has its own mutex.
type TLSState struct {
	files     TLSFiles
	tokenFile string
	logger    *slog.Logger

	mutex       sync.Mutex
	accessToken string
	authorities []*x509.Certificate
	certificate *tls.Certificate
	// In hexadecimal. It only grows, so that a half-written file trusts no node again.
	revokedSerialNumbers map[string]bool
	loggedProblem        string
	// The metadata of the CA file and the revocation list at their last poll.
	polledFiles [2]os.FileInfo
	// Increases with each change of authorities or revokedSerialNumbers.
	trustVersion int
}

// LoadTLS reads files, and fails if one is invalid. Unless tokenFile is empty, its content replaces accessToken.
func LoadTLS(files TLSFiles, accessToken, tokenFile string, logger *slog.Logger) (*TLSState, error) {
	for name, path := range map[string]string{
		"CAFile": files.CAFile, "CertificateFile": files.CertificateFile, "KeyFile": files.KeyFile,
		"RevocationListFile": files.RevocationListFile, tokenFileVariable: tokenFile,
	} {
		if secretPattern.MatchString(path) {
			return nil, fmt.Errorf("%s must be a path, not PEM text or a token", name)
		}
	}
	if (files.CertificateFile == "") != (files.KeyFile == "") {
		return nil, fmt.Errorf("CertificateFile=%q and KeyFile=%q must both be set, or neither", files.CertificateFile, files.KeyFile)
	}
	s := &TLSState{files: files, tokenFile: tokenFile, logger: logger, accessToken: accessToken, revokedSerialNumbers: map[string]bool{}}
	if err := cmp.Or(s.readToken(), s.readRevocationList(), s.readCertificates()); err != nil {
		return nil, err
	}
	// A pipe can be read only once, and a second opening could block.
	if info, err := os.Stat(tokenFile); err != nil || !info.Mode().IsRegular() {
		s.tokenFile = ""
	}
	return s, nil
}

// reloadFiles keeps the earlier contents of files that are invalid, as during their rotation.
func (s *TLSState) reloadFiles() (config *tls.Config, accessToken string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readFiles()
	return s.createConfig(), s.accessToken
}

// pollTrust returns the current CAs and trustVersion. It reads the files only if their metadata have changed.
func (s *TLSState) pollTrust() (authorities []*x509.Certificate, trustVersion int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A failed read is repeated.
	isChanged := s.loggedProblem != ""
	for index, path := range []string{s.files.CAFile, s.files.RevocationListFile} {
		if info, err := os.Stat(path); err == nil {
			previous := s.polledFiles[index]
			isChanged = isChanged || !os.SameFile(info, previous) || info.Size() != previous.Size() || !info.ModTime().Equal(previous.ModTime())
			s.polledFiles[index] = info
		}
	}
	if isChanged {
		s.readFiles()
	}
	return s.authorities, s.trustVersion
}

func (s *TLSState) readFiles() {
	if err := errors.Join(s.readToken(), s.readRevocationList(), s.readCertificates()); err == nil {
		s.loggedProblem = ""
	} else if err.Error() != s.loggedProblem {
		s.loggedProblem = err.Error()
		s.logger.Warn("viewstamp: a file is invalid, and its earlier contents apply", "error", err)
	}
}

func (s *TLSState) createConfig() *tls.Config {
	authorities, certificate := s.authorities, s.certificate
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The default verification needs a host name. VerifyConnection checks the chain and the node's identity instead.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := s.verifyNode(state.PeerCertificates, authorities); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
		// With Config.Certificates, a certificate of another CA would be omitted without an error.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil },
	}
}

func (s *TLSState) verifyNode(certificates, authorities []*x509.Certificate) error {
	// As intermediates, the CAs yield the chains to their own issuers too, whose revocation also applies.
	intermediates := createCertificatePool(slices.Concat(certificates[1:], authorities))
	chains, err := certificates[0].Verify(x509.VerifyOptions{Roots: createCertificatePool(authorities), Intermediates: intermediates})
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
	for _, chain := range append(chains, certificates) {
		for _, certificate := range chain {
			if serialNumber := certificate.SerialNumber.Text(16); s.revokedSerialNumbers[serialNumber] {
				return fmt.Errorf("the certificate with serial=%s is revoked", serialNumber)
			}
		}
	}
	return nil
}

func createCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// readFile also removes byte order marks, which a concatenation leaves within a file.
func readFile(name, path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read %s=%q: %w", name, path, err)
	}
	return bytes.ReplaceAll(content, []byte("\ufeff"), nil), nil
}

func (s *TLSState) readToken() error {
	if s.tokenFile == "" {
		return nil
	}
	content, err := readFile(tokenFileVariable, s.tokenFile)
	if err != nil {
		return err
	}
	token := strings.TrimSpace(string(content))
	if !utf8.ValidString(token) {
		return fmt.Errorf("%s=%q is not valid UTF-8", tokenFileVariable, s.tokenFile)
	}
	// The file may be empty during its rotation.
	s.accessToken = cmp.Or(token, s.accessToken)
	return nil
}

func (s *TLSState) readCertificates() error {
	content, err := readFile("CAFile", s.files.CAFile)
	if err != nil {
		return err
	}
	var authorities []*x509.Certificate
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := x509.ParseCertificate(block.Bytes); err == nil {
			authorities = append(authorities, authority)
		}
	}
	if len(authorities) == 0 {
		return fmt.Errorf("CAFile=%q contains no PEM certificate", s.files.CAFile)
	}
	var certificate tls.Certificate
	if s.files.CertificateFile != "" {
		chain, chainError := readFile("CertificateFile", s.files.CertificateFile)
		key, keyError := readFile("KeyFile", s.files.KeyFile)
		if err = cmp.Or(chainError, keyError); err != nil {
			return err
		}
		if certificate, err = tls.X509KeyPair(chain, key); err != nil {
			return fmt.Errorf("cannot load CertificateFile=%q with KeyFile=%q: %w", s.files.CertificateFile, s.files.KeyFile, err)
		}
	}
	if !slices.EqualFunc(authorities, s.authorities, (*x509.Certificate).Equal) {
		s.trustVersion++
	}
	s.authorities, s.certificate = authorities, &certificate
	return nil
}

// readRevocationList reports an invalid line only after it has added the numbers of all lines.
func (s *TLSState) readRevocationList() error {
	if s.files.RevocationListFile == "" {
		return nil
	}
	content, err := readFile("RevocationListFile", s.files.RevocationListFile)
	for index, line := range lineEndPattern.Split(string(content), -1) {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimSpace(line)
		numbers := serialNumberPattern.FindAllString(line, -1)
		if match := revocationLinePattern.FindStringSubmatch(line); match != nil {
			numbers = match[1:]
		} else if line != "" {
			err = fmt.Errorf("line %d of RevocationListFile=%q is not a hexadecimal serial number", index+1, s.files.RevocationListFile)
		}
		for _, digits := range numbers {
			number, _ := new(big.Int).SetString(strings.ReplaceAll(digits, ":", ""), 16)
			if key := number.Text(16); !s.revokedSerialNumbers[key] {
				s.revokedSerialNumbers[key] = true
				s.trustVersion++
			}
		}
	}
	return err
}
