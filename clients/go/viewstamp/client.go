package viewstamp

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/agent"
	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Client holds the connections to one cluster. Create one per process.
type Client struct {
	pool          *core.Pool
	timeout       time.Duration
	logger        *slog.Logger
	callbackOrder callbackOrder
	// Has one element per preparation in waitForScheduler.
	schedulerSlots chan struct{}
	// Has one element per running preparation that has started without waitForScheduler.
	unpacedSlots chan struct{}
	// nil without an agent.
	registrar *agent.Registrar

	mutex    sync.Mutex
	isClosed bool
	sessions map[*Session]struct{}
	// By instance id.
	processes map[string]*processRecord
}

// Connect checks config and its files, and returns a client that contacts the cluster at its first call.
func Connect(config Config) (*Client, error) {
	if config.Timeout < 0 {
		return nil, newArgumentError("Timeout=%v is negative", config.Timeout)
	}
	logger := cmp.Or(config.Logger, slog.Default())
	pool, err := config.createPool(logger)
	if err != nil {
		return nil, err
	}
	client := &Client{
		pool:           pool,
		schedulerSlots: make(chan struct{}, runtime.GOMAXPROCS(0)),
		unpacedSlots:   make(chan struct{}, runtime.GOMAXPROCS(0)),
		timeout:        cmp.Or(config.Timeout, defaultTimeout),
		logger:         logger,
		sessions:       map[*Session]struct{}{},
		processes:      map[string]*processRecord{},
	}
	if path := cmp.Or(config.AgentSocket, os.Getenv("VIEWSTAMP_AGENT")); path != "" && !config.DisableAgent {
		client.registrar = agent.NewRegistrar(path, client.logger)
	}
	return client, nil
}

// GetNamespace returns a handle without contacting the cluster.
func (c *Client) GetNamespace(name string) *Namespace {
	return &Namespace{client: c, channel: c.pool.GetChannel(name)}
}

// Close closes all sessions, which hands their shards over, and then fails the pending calls and closes the connections.
// It waits for the shard callbacks, so a callback must call it on another goroutine.
// An error means that a session's close is unconfirmed, so that its grants end only with its TTL.
func (c *Client) Close() error {
	c.mutex.Lock()
	c.isClosed = true
	sessions := slices.Collect(maps.Keys(c.sessions))
	c.mutex.Unlock()
	for _, session := range sessions {
		session.startClose()
	}
	var firstError error
	for _, session := range sessions {
		firstError = cmp.Or(firstError, session.Close(context.Background()))
	}
	c.pool.Close()
	return firstError
}

func (c *Client) hasStartedClose() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isClosed
}

// addSession fails once the client is closing, because Close would miss the session.
func (c *Client) addSession(session *Session) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return newError(wire.FailureCode_UNAVAILABLE, "the client is closed")
	}
	c.sessions[session] = struct{}{}
	return nil
}

func (c *Client) removeSession(session *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.sessions, session)
}

// applyTimeout gives ctx the client's timeout, unless it has a deadline.
func (c *Client) applyTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, ok := ctx.Deadline(); ok {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.timeout)
}
