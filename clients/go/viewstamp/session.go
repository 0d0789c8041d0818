package viewstamp

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/agent"
	"viewstamp.io/viewstamp.git/clients/go/internal/clock"
	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const closeReason = "it was closed"

// Session is a lease that owns ephemeral keys and grants. The client renews it until its close, also through
// an outage of the cluster.
type Session struct {
	lease *lease
	// Closed once the close has finished, with closeError as its result.
	closed     chan struct{}
	closeError error
	closeOnce  sync.Once

	grantStreamOnce sync.Once

	// The stream of grants takes this mutex under that of package core, so no call of that package may hold it.
	mutex       sync.Mutex
	isClosing   bool
	candidacies map[string]*candidacy
	// Shard tokens up to this revision belong to memberships that have left.
	lastLeaveRevision int64
	// The latest membership in each set, until it has left.
	memberships map[string]*ShardMembership
	// The memberships that have not left, which may include the predecessor of the latest.
	updateReceivers map[*ShardMembership]struct{}
}

// OpenSession opens a session. ttl is at least 500 ms, and at most 60 s for elections and shard sets.
func (n *Namespace) OpenSession(ctx context.Context, ttl time.Duration) (*Session, error) {
	request := &wire.OpenSessionRequest{TtlMillis: ttl.Milliseconds()}
	registrar, registration := n.client.registrar, &agent.Session{Namespace: n.Name()}
	if registrar != nil {
		if _, err := rand.Read(registration.Secret[:]); err != nil {
			return nil, newError(wire.FailureCode_UNAVAILABLE, "cannot create the session's secret: %w", err)
		}
		digest := sha256.Sum256(registration.Secret[:])
		request.SecretHash = digest[:]
	}
	// A retry may return the result of the first attempt, so the TTL counts from before that.
	sendTime := clock.Now()
	call := n.channel.StartWrite(ctx, &wire.Command{Body: &wire.Command_OpenSession{OpenSession: request}}, n.createOptions())
	response, failure := call.Wait()
	if failure != nil {
		return nil, convertFailure(failure)
	}
	s := &Session{
		lease:           newLease(n.client, n.channel, call.Group, response.GetWrite().GetSession(), sendTime),
		closed:          make(chan struct{}),
		candidacies:     map[string]*candidacy{},
		memberships:     map[string]*ShardMembership{},
		updateReceivers: map[*ShardMembership]struct{}{},
	}
	if err := n.client.addSession(s); err != nil {
		return nil, err
	}
	if registrar != nil {
		registration.GroupID, registration.ID, registration.Generation = call.Group.ID, s.ID(), s.lease.reference.Generation
		registrar.Register(registration)
		context.AfterFunc(s.lease.ctx, func() { registrar.Unregister(registration) })
	}
	go s.lease.watchDeadline()
	go func() {
		s.lease.renewPeriodically(sendTime, &loadCursor{session: s})
		s.startClose()
	}()
	return s, nil
}

// ID returns the session's id, which is unique in its namespace.
func (s *Session) ID() int64 {
	return s.lease.reference.SessionId
}

// TTL returns the time after its last renewal at which the session expires.
func (s *Session) TTL() time.Duration {
	return s.lease.ttl
}

// Done returns a channel that is closed once the session is known to have ended. Open another one then.
func (s *Session) Done() <-chan struct{} {
	return s.lease.ctx.Done()
}

// Err returns nil until Done is closed, and then an error that matches [ErrSessionEnded] and names the cause.
func (s *Session) Err() error {
	return context.Cause(s.lease.ctx)
}

// Close resigns the session's leaderships and leaves its shard sets, waits for the shard callbacks,
// and ends the session, so that its successors start at once. If ctx ends first, the close continues.
// If the cluster does not confirm the close within the client's timeout, the session expires.
func (s *Session) Close(ctx context.Context) error {
	s.startClose()
	if !waitForSignal(ctx, s.closed) {
		return newError(wire.FailureCode_OUTCOME_UNKNOWN, "the close of session %d continues: %w", s.ID(), ctx.Err())
	}
	return s.closeError
}

// listMemberships returns the memberships that have not left.
func (s *Session) listMemberships() []*ShardMembership {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.updateReceivers))
}

// checkOpen needs the mutex.
func (s *Session) checkOpen() error {
	if s.isClosing && s.Err() == nil {
		return s.lease.createEndedError(closeReason)
	}
	return s.Err()
}

// startClose also runs when the session has ended otherwise, so that a close of the client waits for its callbacks.
func (s *Session) startClose() {
	s.closeOnce.Do(func() {
		s.mutex.Lock()
		s.isClosing = true
		candidacies, memberships := slices.Collect(maps.Values(s.candidacies)), slices.Collect(maps.Values(s.memberships))
		s.mutex.Unlock()
		if err := s.Err(); err != nil {
			s.lease.client.logger.Warn(err.Error())
		}
		for _, c := range candidacies {
			c.withdraw(s.lease.createEndedError(closeReason))
		}
		for _, m := range memberships {
			m.startLeave(Resigned, m.options.LeaveTimeout)
		}
		go s.finishClose(memberships)
	})
}

func (s *Session) finishClose(memberships []*ShardMembership) {
	l := s.lease
	for _, m := range memberships {
		<-m.stopped
	}
	// The command grants the successors at once, so no grant may be valid from here on.
	l.cancelGrants(Resigned)
	command := &wire.Command{Body: &wire.Command_CloseSession{CloseSession: l.reference}}
	_, failure := l.channel.StartWrite(l.ctx, command, core.CallOptions{Timeout: l.client.timeout, Group: l.group}).Wait()
	if err := convertFailure(failure); l.ctx.Err() == nil && !errors.Is(err, ErrSessionEnded) && !errors.Is(err, ErrNamespaceNotFound) {
		s.closeError = err
	}
	if s.closeError != nil {
		l.endAfterFailure("its close has failed: "+s.closeError.Error(), s.closeError)
	} else {
		l.end(closeReason)
	}
	l.client.removeSession(s)
	close(s.closed)
}
