// Package agent registers sessions with a "viewstamp agent", which ends them as soon as this process has exited.
package agent

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"time"
)

const (
	retryDelay        = 250 * time.Millisecond
	refusalRetryDelay = 5 * time.Second
	// closeTimeout limits the write of the last unregistration.
	closeTimeout = 100 * time.Millisecond
)

var errRefused = errors.New("the agent has refused this process")

// Session names a session, and holds the secret that ends it.
type Session struct {
	Namespace  string
	GroupID    uint64
	ID         int64
	Generation int64
	Secret     [32]byte
}

func (s *Session) formatLine(verb string) string {
	return fmt.Sprintf("%s %s %d %d %d %x\n", verb, s.Namespace, s.GroupID, s.ID, s.Generation, s.Secret)
}

// Registrar has a connection and two goroutines while it has sessions. Its methods never wait for the agent.
type Registrar struct {
	socketPath string
	logger     *slog.Logger
	logOnce    sync.Once

	mutex sync.Mutex
	// nil without sessions.
	link *link
}

// link lasts from the first registration until no session remains.
type link struct {
	cancel  context.CancelFunc
	changed chan struct{}
	// Guarded by the registrar's mutex.
	sessions map[*Session]struct{}
}

// NewRegistrar returns a registrar for the agent at a Unix socket.
func NewRegistrar(socketPath string, logger *slog.Logger) *Registrar {
	return &Registrar{socketPath: socketPath, logger: logger}
}

// Register keeps session registered until Unregister, also across restarts of the agent.
func (r *Registrar) Register(session *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.link == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r.link = &link{cancel, make(chan struct{}, 1), map[*Session]struct{}{}}
		go r.maintainConnection(ctx, r.link)
	}
	r.link.sessions[session] = struct{}{}
	r.link.notifyChange()
}

// Unregister must follow a Register of session.
func (r *Registrar) Unregister(session *Session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.link.sessions, session)
	r.link.notifyChange()
	if len(r.link.sessions) == 0 {
		r.link.cancel()
		r.link = nil
	}
}

func (l *link) notifyChange() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

func (r *Registrar) maintainConnection(ctx context.Context, l *link) {
	for {
		err := r.runConnection(ctx, l)
		if ctx.Err() != nil {
			return
		}
		r.logOnce.Do(func() {
			r.logger.Warn("viewstamp: without the agent, sessions outlive this process by their TTL", "socket", r.socketPath, "error", err)
		})
		delay := retryDelay
		if errors.Is(err, errRefused) {
			delay = refusalRetryDelay
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

func (r *Registrar) runConnection(ctx context.Context, l *link) error {
	hello, err := createHello()
	if err != nil {
		return fmt.Errorf("cannot identify this process: %w", err)
	}
	connection, err := new(net.Dialer).DialContext(ctx, "unix", r.socketPath)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now().Add(closeTimeout)) })()
	readError := make(chan error, 1)
	go func() { readError <- waitForRefusal(connection) }()

	registered := map[*Session]struct{}{}
	for prefix := hello; ; prefix = "" {
		isLast := ctx.Err() != nil
		if _, err := io.WriteString(connection, prefix+r.takeChanges(l, registered)); err != nil {
			// The read ends too, and may have the reason.
			return <-readError
		}
		if isLast {
			return nil
		}
		select {
		case <-l.changed:
		case <-ctx.Done():
		case err := <-readError:
			return err
		}
	}
}

// takeChanges makes registered equal to the link's sessions, and returns the lines that tell the agent.
func (r *Registrar) takeChanges(l *link, registered map[*Session]struct{}) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var lines strings.Builder
	for session := range registered {
		if _, ok := l.sessions[session]; !ok {
			delete(registered, session)
			lines.WriteString(session.formatLine("unregister"))
		}
	}
	for session := range l.sessions {
		if _, ok := registered[session]; !ok {
			registered[session] = struct{}{}
			lines.WriteString(session.formatLine("register"))
		}
	}
	return lines.String()
}

func createHello() (string, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	pidNamespace, err := os.Readlink("/proc/self/ns/pid")
	return fmt.Sprintf("hello 1 %s %s %d\n", strings.TrimSpace(string(bootID)), pidNamespace, os.Getpid()), err
}

// waitForRefusal also returns when the connection ends.
func waitForRefusal(connection net.Conn) error {
	for scanner := bufio.NewScanner(connection); scanner.Scan(); {
		if reason, ok := strings.CutPrefix(scanner.Text(), "refused"); ok {
			return fmt.Errorf("%w:%s", errRefused, reason)
		}
	}
	return errors.New("the connection has ended")
}
