package viewstamp

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Campaign waits until this session leads election, without the client's timeout. Observers see value.
// The end of ctx withdraws a candidacy, but does not end a leadership that Campaign has returned.
func (s *Session) Campaign(ctx context.Context, election string, value []byte) (*Leadership, error) {
	c, err := s.startCandidacy(&wire.CampaignRequest{Election: election, Session: s.lease.reference, Value: bytes.Clone(value)})
	if err != nil {
		return nil, err
	}
	select {
	case leadership := <-c.result:
		return leadership, nil
	case <-ctx.Done():
		c.withdraw(newError(wire.FailureCode_UNAVAILABLE, "the campaign in election %q is withdrawn: %w", election, ctx.Err()))
	case <-c.ctx.Done():
	}
	return nil, context.Cause(c.ctx)
}

func (s *Session) startCandidacy(request *wire.CampaignRequest) (*candidacy, error) {
	s.openGrantStream()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkOpen(); err != nil {
		return nil, err
	}
	predecessor := s.candidacies[request.Election]
	if predecessor != nil && predecessor.isActive() {
		return nil, newError(wire.FailureCode_ALREADY_EXISTS, "session %d already campaigns in or leads election %q", s.ID(), request.Election)
	}
	c := &candidacy{
		lease:    s.lease,
		request:  request,
		result:   make(chan *Leadership),
		changed:  make(chan struct{}, 1),
		finished: make(chan struct{}),
	}
	c.ctx, c.cancel = context.WithCancelCause(s.lease.ctx)
	s.candidacies[request.Election] = c
	go func() {
		if predecessor != nil {
			<-predecessor.finished
		}
		c.run()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.candidacies[request.Election] == c {
			delete(s.candidacies, request.Election)
		}
	}()
	return c, nil
}

// candidacy is one campaign, from its command to the confirmed resignation. It starts after the session's previous
// one in the election has resigned, so a grant on the stream belongs to it exactly if it is newer than the campaign's result.
type candidacy struct {
	lease   *lease
	request *wire.CampaignRequest
	// Done after a withdrawal, a failure or the loss. Its cause is the error for Campaign.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// Unbuffered, so that a leadership is either returned to the caller or resigned.
	result        chan *Leadership
	leadership    atomic.Pointer[Leadership]
	reportedToken atomic.Int64
	changed       chan struct{}
	finished      chan struct{}
}

func (c *candidacy) isActive() bool {
	leadership := c.leadership.Load()
	return c.ctx.Err() == nil && (leadership == nil || leadership.IsLeader())
}

func (c *candidacy) withdraw(cause error) {
	c.cancel(cause)
	if leadership := c.leadership.Load(); leadership != nil {
		leadership.requestResignation()
	}
}

// onGrant has one caller at a time.
func (c *candidacy) onGrant(token int64) {
	c.reportedToken.Store(max(token, c.reportedToken.Load()))
	notify(c.changed)
}

func (c *candidacy) run() {
	defer close(c.finished)
	for c.ctx.Err() == nil {
		result, err := c.lease.startCommand(&wire.Command{Body: &wire.Command_Campaign{Campaign: c.request}}).waitForResult()
		if err != nil {
			c.cancel(err)
			return
		}
		leadership := c.waitForGrant(result)
		if leadership != nil {
			c.holdGrant(leadership)
		}
		c.lease.startResignation(FencingToken{Election: c.request.Election}, 0).waitForRelease()
		if leadership != nil {
			close(leadership.released)
			// Campaign has received the leadership, or has an earlier cause.
			c.cancel(nil)
		}
	}
}

// waitForGrant returns nil after a withdrawal, or if the session has held the grant unusably for a TTL.
func (c *candidacy) waitForGrant(result *wire.CommandResult) *Leadership {
	var token int64
	if result.GetLeader().GetSessionId() == c.lease.reference.SessionId {
		token = result.GetLeader().GetToken()
	}
	var unusableTimeout <-chan time.Time
	for {
		if reportedToken := c.reportedToken.Load(); reportedToken > result.GetRevision() {
			token = reportedToken
		}
		period := c.lease.period.Load()
		if token != 0 && period.isValid() {
			return newLeadership(c.lease, period, FencingToken{c.request.Election, token})
		}
		if token != 0 && unusableTimeout == nil {
			unusableTimeout = time.After(c.lease.ttl)
		}
		select {
		case <-c.changed:
		case <-period.superseded:
		case <-unusableTimeout:
			return nil
		case <-c.ctx.Done():
			return nil
		}
	}
}

// holdGrant returns once leadership is lost and may be resigned.
func (c *candidacy) holdGrant(leadership *Leadership) {
	c.leadership.Store(leadership)
	select {
	case c.result <- leadership:
	case <-c.ctx.Done():
	}
	if !waitForSignal(c.ctx, leadership.ctx.Done()) {
		leadership.lose(Resigned)
	} else if leadership.LossReason() == DeadlinePassed {
		// The application keeps the drift margin to stop its work.
		select {
		case <-time.After(c.lease.getDriftMargin()):
		case <-leadership.resignRequested:
		case <-c.ctx.Done():
		}
	}
}
