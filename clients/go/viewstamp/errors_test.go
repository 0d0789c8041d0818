package viewstamp

import (
	"context"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestConnectNamesTheInvalidArgument(t *testing.T) {
	notPEM := filepath.Join(t.TempDir(), "not-pem")
	checkNoError(t, os.WriteFile(notPEM, []byte("text\n"), 0o600))
	endpoints := []string{"127.0.0.1:1"}
	for expectedText, config := range map[string]Config{
		`"no-port"`:            {Endpoints: []string{"a:1, no-port"}},
		`"a:65536"`:            {Endpoints: []string{"a:65536"}},
		`"http://a:1"`:         {Endpoints: []string{"http://a:1"}},
		"Timeout=-1s":          {Endpoints: endpoints, Timeout: -time.Second},
		"AccessToken needs":    {Endpoints: endpoints, AccessToken: "secret"},
		"no PEM certificate":   {Endpoints: endpoints, TLS: &TLSFiles{CAFile: notPEM}},
		`KeyFile=""`:           {Endpoints: endpoints, TLS: &TLSFiles{CAFile: notPEM, CertificateFile: notPEM}},
		"line 1 of Revocation": {Endpoints: endpoints, TLS: &TLSFiles{CAFile: notPEM, RevocationListFile: notPEM}},
	} {
		checkError(t, getError(Connect(config)), expectedText, ErrInvalidArgument)
	}
	missingFile := &TLSFiles{CAFile: notPEM + "-absent"}
	checkError(t, getError(Connect(Config{Endpoints: endpoints, TLS: missingFile})), "not-pem-absent", ErrInvalidArgument, fs.ErrNotExist)
}

func TestConnectReadsTheEnvironmentOnlyWithoutEndpoints(t *testing.T) {
	t.Setenv("VIEWSTAMP_TLS_KEY", "client.key")
	checkError(t, getError(Connect(Config{})), "VIEWSTAMP_TLS_CA", ErrInvalidArgument)
	connectTo(t, Config{Endpoints: []string{"[::1]:1"}})
}

func TestSilentNodeGivesTimeoutOrCancellation(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	address := listener.Addr().String()
	namespace := connectTo(t, Config{Endpoints: []string{address}, Timeout: 50 * time.Millisecond})
	checkError(t, getError(namespace.Put(background, "k", nil)), address, ErrUnavailable, ErrNotApplied, context.DeadlineExceeded)

	// The context's deadline replaces the client's timeout.
	ctx, cancel := context.WithTimeout(background, time.Hour)
	future := namespace.PutAsync(ctx, "k", nil)
	time.AfterFunc(200*time.Millisecond, cancel)
	checkError(t, getError(future.Wait()), address, ErrNotApplied, context.Canceled)
	checkError(t, getError(namespace.Get(ctx, "k")), "not sent", ErrNotApplied, context.Canceled)
}

func TestOperationsNameTheInvalidArgument(t *testing.T) {
	namespace := connectToCluster(t)
	session := openSession(namespace)
	join := func(options ShardOptions) error {
		return getError(session.JoinShardSet(background, createName(), 1, "w", nil, options))
	}
	for expectedText, err := range map[string]error{
		"Weight=-1":             join(ShardOptions{Weight: -1}),
		"MaxShards=65537":       join(ShardOptions{MaxShards: MaxShardCount + 1}),
		"needs an InstanceID":   join(ShardOptions{RejoinTimeout: time.Second}),
		"ReleaseTimeout=30ns":   join(ShardOptions{ReleaseTimeout: 30}),
		"invalid UTF-8":         getError(session.Campaign(background, "\xff", nil)),
		`namespace="\xff"`:      getError(namespace.client.GetNamespace("\xff").Get(background, "k")),
		"ttl":                   getError(namespace.OpenSession(background, 10)),
		"-1":                    getError(namespace.GetRange(background, Prefix(""), -1)),
		"operation":             getError(namespace.Commit(background, Transaction{Then: make([]Operation, 1)})),
		"opened by this client": getError(connectToCluster(t).WithSession(session).Put(background, "k", nil)),
	} {
		t.Run(expectedText, func(t *testing.T) { checkError(t, err, expectedText, ErrInvalidArgument) })
	}
}
