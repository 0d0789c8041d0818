package viewstamp

import (
	"cmp"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
)

const (
	defaultEndpoint = "127.0.0.1:7401"
	defaultTimeout  = 10 * time.Second
)

// Config describes a cluster and the client's credentials.
type Config struct {
	// Endpoints are HOST:PORT addresses of any nodes. An element may list several, separated by commas.
	// Without any, the client takes the endpoints and the missing credentials from the environment
	// variables of the viewstamp command, such as VIEWSTAMP_ENDPOINTS and VIEWSTAMP_TLS_CA.
	Endpoints []string
	// TLS is nil for a cluster without security.
	TLS *TLSFiles
	// AccessToken identifies the client instead of a certificate. It needs TLS.
	AccessToken string
	// Timeout limits each operation, with all its retries, whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// AgentSocket is the socket of the "viewstamp agent" that ends this process's sessions as soon as it has exited.
	// The default is the variable VIEWSTAMP_AGENT.
	AgentSocket string
	// DisableAgent must be set if child processes work under this client's grants and can outlive it.
	DisableAgent bool
	// Logger gets the client's warnings. The default is [slog.Default].
	Logger *slog.Logger
}

// TLSFiles names PEM files. They are read for each new connection, so they can be rotated.
type TLSFiles struct {
	// CAFile is the only file that a client with an access token needs.
	CAFile          string
	CertificateFile string
	KeyFile         string
	// RevocationListFile lists the serial numbers of certificates to refuse: one per line, in hexadecimal.
	RevocationListFile string
}

func (c *Config) readEnvironment() (tokenFile string, err error) {
	c.Endpoints = []string{cmp.Or(os.Getenv("VIEWSTAMP_ENDPOINTS"), defaultEndpoint)}
	files := TLSFiles{
		CAFile:             os.Getenv("VIEWSTAMP_TLS_CA"),
		CertificateFile:    os.Getenv("VIEWSTAMP_TLS_CERTIFICATE"),
		KeyFile:            os.Getenv("VIEWSTAMP_TLS_KEY"),
		RevocationListFile: os.Getenv("VIEWSTAMP_TLS_REVOCATION_LIST"),
	}
	if c.TLS == nil && files != (TLSFiles{}) {
		if files.CAFile == "" {
			return "", newArgumentError("the other VIEWSTAMP_TLS_ variables need VIEWSTAMP_TLS_CA")
		}
		c.TLS = &files
	}
	if c.AccessToken == "" {
		tokenFile = os.Getenv("VIEWSTAMP_ACCESS_TOKEN_FILE")
	}
	c.AccessToken = cmp.Or(c.AccessToken, os.Getenv("VIEWSTAMP_ACCESS_TOKEN"))
	return tokenFile, nil
}

func (c *Config) createPool(logger *slog.Logger) (pool *core.Pool, err error) {
	tokenFile := ""
	if len(c.Endpoints) == 0 {
		if tokenFile, err = c.readEnvironment(); err != nil {
			return nil, err
		}
	}
	addresses := strings.Split(strings.Join(c.Endpoints, ","), ",")
	for index := range addresses {
		addresses[index] = strings.TrimSpace(addresses[index])
		if !isAddress(addresses[index]) {
			return nil, newArgumentError("endpoint %q is not HOST:PORT with a port from 1 to 65535", addresses[index])
		}
	}
	if !utf8.ValidString(c.AccessToken) {
		return nil, newArgumentError("AccessToken is not valid UTF-8")
	}
	if c.TLS == nil {
		if c.AccessToken != "" || tokenFile != "" {
			return nil, newArgumentError("AccessToken needs TLS, because it would be sent in plain text")
		}
		return core.NewPool(addresses, nil), nil
	}
	state, err := core.LoadTLS(core.TLSFiles(*c.TLS), c.AccessToken, tokenFile, logger)
	if err != nil {
		return nil, newArgumentError("%w", err)
	}
	return core.NewPool(addresses, state), nil
}

func isAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" || strings.ContainsAny(host, "/ ") {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number != 0
}
