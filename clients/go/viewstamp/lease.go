package viewstamp

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/clock"
	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Timers do not count a suspension of the host, so no sleep until a deadline is longer than maxSleep.
const maxSleep = 250 * time.Millisecond

// validityPeriod lasts while the renewals extend its deadline in time. Each grant belongs to one period,
// so a grant that was held when the deadline passed stays lost after a later renewal.
type validityPeriod struct {
	// The parent of the grants' contexts. Its cause is a LossReason.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// A result of clock.Now.
	deadline  atomic.Int64
	isExpired atomic.Bool
	// Closed when a renewal has started the next period.
	superseded chan struct{}
	releases   releaseStarter
}

func (p *validityPeriod) setDeadline(deadline time.Duration) {
	p.deadline.Store(int64(deadline))
	p.releases.scheduleStart(p, deadline-clock.Now())
}

// checkDeadline reads the clock, and returns false after it has cancelled the period's grants.
// It takes no lock of the client, because contexts call it.
func (p *validityPeriod) checkDeadline() bool {
	if int64(clock.Now()) < p.deadline.Load() && !p.isExpired.Load() {
		return true
	}
	p.isExpired.Store(true)
	p.cancel(DeadlinePassed)
	return false
}

func (p *validityPeriod) isValid() bool {
	return p.checkDeadline() && p.ctx.Err() == nil
}

// lease renews one session, keeps its leadership deadline, and sends its commands.
type lease struct {
	client    *Client
	channel   *core.Channel
	group     *core.Group
	reference *wire.SessionRef
	ttl       time.Duration
	period    atomic.Pointer[validityPeriod]
	lateness  atomic.Pointer[lateness]
	// According to the latest update of the stream of grants.
	acceptsResignShards atomic.Bool

	// The parent of all periods. Its cause is a LossReason.
	grantsCtx    context.Context
	cancelGrants context.CancelCauseFunc
	// Done once the session has ended locally. Its cause is an *Error that matches ErrSessionEnded.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// Set if the session has ended locally while the cluster may still have it.
	abandonReason atomic.Pointer[string]
}

// newLease takes the time before the first send of the session's opening.
func newLease(client *Client, channel *core.Channel, group *core.Group, info *wire.SessionInfo, sendTime time.Duration) *lease {
	l := &lease{
		client:    client,
		channel:   channel,
		group:     group,
		reference: &wire.SessionRef{SessionId: info.GetSessionId(), Generation: info.GetGeneration()},
		ttl:       time.Duration(info.GetTtlMillis()) * time.Millisecond,
	}
	l.ctx, l.cancel = context.WithCancelCause(context.Background())
	l.grantsCtx, l.cancelGrants = context.WithCancelCause(context.Background())
	l.lateness.Store(&lateness{replaced: make(chan struct{})})
	l.extendDeadline(sendTime)
	return l
}

// getDriftMargin returns the part of the TTL that is reserved for clock drift and for stopping work.
func (l *lease) getDriftMargin() time.Duration {
	return l.ttl / 10
}

// extendDeadline checks the old deadline first, which may have passed unnoticed, as in a paused process.
func (l *lease) extendDeadline(sendTime time.Duration) {
	deadline, current := sendTime+l.ttl-l.getDriftMargin(), l.period.Load()
	isValid := current != nil && current.checkDeadline()
	if previous := l.lateness.Load(); previous.isLate || (current != nil && !isValid) {
		// This precedes the next period, whose readers must not take a late session for a timely one.
		l.lateness.Store(previous.createNext(clock.Now(), deadline, l.ttl))
		defer close(previous.replaced)
	}
	if isValid {
		current.setDeadline(deadline)
		return
	}
	next := &validityPeriod{superseded: make(chan struct{})}
	next.ctx, next.cancel = context.WithCancelCause(l.grantsCtx)
	next.setDeadline(deadline)
	l.period.Store(next)
	if current != nil {
		close(current.superseded)
	}
}

func (l *lease) isLate() bool {
	return !l.period.Load().checkDeadline() || l.lateness.Load().isLate
}

// end ends the session locally, and stops its renewals. It takes no lock of the client.
func (l *lease) end(reason string) {
	period := l.period.Load()
	period.checkDeadline()
	l.cancelGrants(SessionEnded)
	l.cancel(l.createEndedError(reason))
	period.releases.scheduleStart(period, 0)
}

// endAfterFailure is end for a failed request, after which the cluster may keep the grants until the session expires.
func (l *lease) endAfterFailure(reason string, err error) {
	if l.ctx.Err() == nil && !errors.Is(err, ErrSessionEnded) && !errors.Is(err, ErrNamespaceNotFound) {
		l.abandonReason.Store(&reason)
	}
	l.end(reason)
}

func (l *lease) createEndedError(reason string) error {
	return newError(wire.FailureCode_SESSION_NOT_FOUND, "session %d has ended: %s", l.reference.SessionId, reason)
}

// sleepUntil returns false if the session ends first.
func (l *lease) sleepUntil(endTime time.Duration) bool {
	return l.waitUntil(endTime, nil)
}

// waitUntil is a sleepUntil that signal ends early.
func (l *lease) waitUntil(endTime time.Duration, signal <-chan struct{}) bool {
	for l.ctx.Err() == nil {
		remaining := endTime - clock.Now()
		if remaining <= 0 {
			return true
		}
		select {
		case <-time.After(min(remaining, maxSleep)):
		case <-signal:
			return true
		case <-l.ctx.Done():
		case <-l.group.Context.Done():
			l.end(context.Cause(l.group.Context).Error())
		}
	}
	return false
}

// watchDeadline cancels the grants at the deadline, also if the application does not check them.
func (l *lease) watchDeadline() {
	for period := l.period.Load(); l.sleepUntil(time.Duration(period.deadline.Load())); period = l.period.Load() {
		if !period.checkDeadline() {
			waitForSignal(l.ctx, period.superseded)
		}
	}
}

// findDueTime returns the first due time of a renewal after now.
func (l *lease) findDueTime(now time.Duration) time.Duration {
	interval := l.ttl / 3
	return now + interval - (now+time.Duration(l.client.pool.RenewalPhase*float64(interval)))%interval
}

// renewPeriodically keeps a fixed rate, whether or not earlier renewals are answered.
func (l *lease) renewPeriodically(openingTime time.Duration, loads *loadCursor) {
	renewer := l.channel.NewRenewer(l.group, l.ttl)
	defer renewer.Close()
	// Becomes readable at the acknowledgement of a renewal that has left loads unsent.
	var loadsDue chan struct{}
	for dueTime := l.findDueTime(openingTime); l.waitUntil(dueTime, loadsDue); {
		if !l.sleepUntil(min(dueTime, clock.Now()+loadReportDelay)) {
			return
		}
		request := &wire.RenewSessionsRequest{Sessions: []*wire.SessionRef{l.reference}, ShardLoads: loads.takeReports()}
		sendTime := clock.Now()
		delay := max(0, sendTime-dueTime)
		if sendTime >= dueTime {
			// A late timer sends one renewal, not the missed ones.
			dueTime = l.findDueTime(sendTime)
		}
		acknowledged := make(chan struct{})
		if loadsDue = nil; len(loads.unsent) > 0 {
			loadsDue = acknowledged
		}
		renewer.StartRenewal(request, delay, func(response *wire.RenewSessionsResponse) {
			if ttls := response.GetTtlMillis(); len(ttls) > 0 && ttls[0] > 0 {
				l.extendDeadline(sendTime)
			} else {
				l.end("it has expired or was revoked")
			}
			close(acknowledged)
		})
	}
}

// sessionCommand is an idempotent command, which has no timeout and is repeated after an unknown outcome.
type sessionCommand struct {
	lease   *lease
	command *wire.Command
	call    *core.Call
}

// startCommand queues command behind the client's earlier writes.
func (l *lease) startCommand(command *wire.Command) sessionCommand {
	return sessionCommand{l, command, l.channel.StartWrite(l.ctx, command, core.CallOptions{Group: l.group})}
}

// waitForResult returns an error only if the command has had no effect, or the session has ended.
func (c sessionCommand) waitForResult() (*wire.CommandResult, error) {
	for l, isRepetition := c.lease, false; ; isRepetition = true {
		response, failure := c.call.Wait()
		switch err := convertFailure(failure); {
		case err == nil:
			return response.GetWrite(), nil
		case l.ctx.Err() != nil:
		case errors.Is(err, ErrOutcomeUnknown):
			c = l.startCommand(c.command)
			continue
		case isRepetition || errors.Is(err, ErrSessionEnded) || errors.Is(err, ErrNamespaceNotFound):
			l.endAfterFailure(failure.Message, err)
		default:
			return nil, err
		}
		return nil, context.Cause(l.ctx)
	}
}

// waitForRelease returns the revision of a command that releases grants, or 0 if the session has ended instead.
func (c sessionCommand) waitForRelease() int64 {
	result, err := c.waitForResult()
	if err != nil {
		// Further renewals would keep grants that nobody uses.
		c.lease.endAfterFailure("a release was refused: "+err.Error(), err)
	}
	return result.GetRevision()
}

// startResignation must follow the cancellation of the grant. With token 0 it ends the election's candidacy or grant.
func (l *lease) startResignation(token FencingToken, reason wire.ShardResignReason) sessionCommand {
	request := &wire.ResignRequest{Election: token.Election, Session: l.reference, Token: token.Token, Reason: reason}
	return l.startCommand(&wire.Command{Body: &wire.Command_Resign{Resign: request}})
}

// confirmRelease is waitForConfirmation for a signal that the local end of the session also closes.
func (l *lease) confirmRelease(ctx context.Context, signal <-chan struct{}, action string) error {
	err := l.waitForConfirmation(ctx, signal, action)
	if reason := l.abandonReason.Load(); err == nil && reason != nil {
		return newError(wire.FailureCode_OUTCOME_UNKNOWN, "%s is unconfirmed until the session expires: %s", action, *reason)
	}
	return err
}

// waitForConfirmation waits for signal, for at most the client's timeout. The client continues the action after an error.
func (l *lease) waitForConfirmation(ctx context.Context, signal <-chan struct{}, action string) error {
	ctx, cancel := l.client.applyTimeout(ctx)
	defer cancel()
	if waitForSignal(ctx, signal) {
		return nil
	}
	return newError(wire.FailureCode_OUTCOME_UNKNOWN, "%s is unconfirmed: %w: %s", action, ctx.Err(), l.channel.DescribeProblem())
}
