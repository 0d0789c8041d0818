package viewstamp

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// FencingToken identifies one grant. Each later grant of the election has a greater Token.
type FencingToken struct {
	// Election is "S/i" for shard i of set S.
	Election string
	Token    int64
}

// GetShardToken returns the fencing token of a shard's grant.
func GetShardToken(shardSet string, shard int, token int64) FencingToken {
	return FencingToken{shardSet + "/" + strconv.Itoa(shard), token}
}

func (t FencingToken) encode() *wire.Fence {
	return &wire.Fence{Election: t.Election, Token: t.Token}
}

// LossReason says why a grant has ended. It is the [context.Cause] of the grant's context.
type LossReason string

const (
	// Resigned means that the holder has resigned, left the shard set, or closed its session or client.
	Resigned LossReason = "resigned"
	// ReleaseRequested means that the shard set has asked for the shard, in order to move it.
	ReleaseRequested LossReason = "release_requested"
	// DeadlinePassed means that no renewal was acknowledged in time, or that a shard has moved at its release timeout.
	DeadlinePassed LossReason = "deadline_passed"
	// SessionEnded means that the session has expired or was revoked, or that its namespace was deleted or replaced.
	SessionEnded LossReason = "session_ended"
)

func (r LossReason) Error() string {
	return string(r)
}

// IsHandoff reports whether the holder gives the grant up itself, so that no successor exists yet.
func (r LossReason) IsHandoff() bool {
	return r == Resigned || r == ReleaseRequested
}

// grantContext reads the clock in each check. A timer alone would be late after a pause of the process.
type grantContext struct {
	context.Context
	period *validityPeriod
}

func (c *grantContext) Done() <-chan struct{} {
	c.period.checkDeadline()
	return c.Context.Done()
}

func (c *grantContext) Err() error {
	c.period.checkDeadline()
	return c.Context.Err()
}

// Leadership is one grant of an election or a shard. Once it is lost, it stays lost.
type Leadership struct {
	lease  *lease
	token  FencingToken
	ctx    grantContext
	cancel context.CancelCauseFunc
	// Becomes readable at Resign.
	resignRequested chan struct{}
	// Closed once the cluster has ended the grant, or the session has ended.
	released chan struct{}
}

func newLeadership(lease *lease, period *validityPeriod, token FencingToken) *Leadership {
	l := &Leadership{lease: lease, token: token, resignRequested: make(chan struct{}, 1), released: make(chan struct{})}
	l.ctx.period = period
	l.ctx.Context, l.cancel = context.WithCancelCause(period.ctx)
	return l
}

// FencingToken returns the token for [Namespace.WithFence] and for external systems.
func (l *Leadership) FencingToken() FencingToken {
	return l.token
}

// IsLeader compares the clock with the session's leadership deadline.
// The process can pause right after this check, so fence each effect with the token.
func (l *Leadership) IsLeader() bool {
	return l.ctx.Err() == nil
}

// Context returns a context that is cancelled at the loss, with a [LossReason] as its cause.
// Its Err and Done read the clock like IsLeader. A context that is derived from it does not.
func (l *Leadership) Context() context.Context {
	return &l.ctx
}

// LossReason returns why the grant has ended, or "" while it is valid.
func (l *Leadership) LossReason() LossReason {
	var reason LossReason
	if !l.IsLeader() {
		errors.As(context.Cause(l.ctx.Context), &reason)
	}
	return reason
}

// Proclaim changes the value that observers see, and returns the revision.
func (l *Leadership) Proclaim(ctx context.Context, value []byte) (int64, error) {
	command := &wire.Command{Body: &wire.Command_Proclaim{Proclaim: &wire.ProclaimRequest{Fence: l.token.encode(), Value: value}}}
	options := core.CallOptions{Timeout: l.lease.client.timeout, Group: l.lease.group}
	return Future[int64]{l.lease.channel.StartWrite(ctx, command, options), decodeRevision}.Wait()
}

// Resign ends the grant at once, and waits until the cluster has confirmed that, which for a shard follows its callbacks.
// After an error the client goes on sending the resignation.
func (l *Leadership) Resign(ctx context.Context) error {
	l.requestResignation()
	return l.lease.confirmRelease(ctx, l.released, fmt.Sprintf("the resignation of %+v", l.token))
}

func (l *Leadership) requestResignation() {
	notify(l.resignRequested)
	l.lose(Resigned)
}

// lose reports a deadline that has passed unnoticed instead of reason.
func (l *Leadership) lose(reason LossReason) {
	l.ctx.period.checkDeadline()
	l.cancel(reason)
}
