package viewstamp

import (
	"cmp"
	"context"
	"errors"
	"time"
)

const (
	defaultWorkerTTL = 10 * time.Second
	rejoinDelay      = 500 * time.Millisecond
)

// Worker is the argument of [Namespace.RunWorker]. The functions of one shard never overlap.
type Worker struct {
	ShardSet   string
	ShardCount int
	Name       string
	// TTL is that of each session. The default is 10 s.
	TTL     time.Duration
	Options ShardOptions
	// Serve works on a shard until it is lost. The shard moves when Serve has returned, or at the release timeout
	// after the loss. If it returns before the loss, another worker gets the shard.
	Serve func(shard *OwnedShard) error
	// Prepare and Discard may be nil. They are OnPrepare and OnDiscard of [ShardListener].
	Prepare func(ctx context.Context, shard int) error
	Discard func(shard int)
}

// OwnedShard is one grant of a shard.
type OwnedShard struct {
	Index int
	Token FencingToken
	// Namespace fences its writes with Token. In a handoff they succeed until Serve returns.
	Namespace *Namespace
	holder    *shardHolder
}

// IsOwner is the grant's [Leadership.IsLeader].
func (s *OwnedShard) IsOwner() bool {
	return s.holder.ownership.IsLeader()
}

// Context is the grant's [Leadership.Context].
func (s *OwnedShard) Context() context.Context {
	return s.holder.ownership.Context()
}

// LossReason returns why the grant has ended, or "" while it is valid.
func (s *OwnedShard) LossReason() LossReason {
	return s.holder.getReleaseReason()
}

// ReportLoad is [ShardMembership.ReportLoad] for this grant.
func (s *OwnedShard) ReportLoad(load float64) error {
	return reportLoad(s.holder, s.Index, load)
}

// WaitUntilLost returns false if the grant is still valid after timeout.
func (s *OwnedShard) WaitUntilLost(timeout time.Duration) bool {
	select {
	case <-s.Context().Done():
	case <-time.After(timeout):
	}
	return !s.IsOwner()
}

// RunWorker opens a session, joins a shard set and serves its shards. If the session ends, it joins with a new one.
// It hands the shards over and returns nil when ctx is done, when the client is closed, and when a later process has
// taken over the instance id. It fails if its first join does, or if a later one is refused.
func (n *Namespace) RunWorker(ctx context.Context, worker Worker) error {
	if worker.Serve == nil {
		return newArgumentError("Serve of worker %q is nil", worker.Name)
	}
	listener := &ShardListener{OnPrepare: worker.Prepare, OnDiscard: worker.Discard, serveGrant: func(h *shardHolder) error {
		token := h.ownership.token
		err := worker.Serve(&OwnedShard{Index: h.shard, Token: token, Namespace: n.WithFence(token), holder: h})
		return cmp.Or(err, errors.New("the function Serve has returned before the loss of the grant"))
	}}
	for hasJoined := false; ; {
		membership, err := n.runMembership(ctx, &worker, listener)
		switch {
		case ctx.Err() != nil || n.client.hasStartedClose() || (err == nil && membership.IsReplaced()):
			return nil
		case err == nil:
			hasJoined = true
		case hasJoined && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrSessionEnded)):
			n.client.logger.Warn("viewstamp: cannot rejoin a shard set", "shard_set", worker.ShardSet, "error", err)
			select {
			case <-ctx.Done():
			case <-time.After(rejoinDelay):
			}
		default:
			return err
		}
	}
}

// runMembership returns after the close of its session.
func (n *Namespace) runMembership(ctx context.Context, worker *Worker, listener *ShardListener) (*ShardMembership, error) {
	// A deadline of ctx is the worker's lifetime, and must not replace the client's timeout.
	joinCtx, cancel := context.WithTimeout(ctx, n.client.timeout)
	defer cancel()
	session, err := n.OpenSession(joinCtx, cmp.Or(worker.TTL, defaultWorkerTTL))
	if err != nil {
		return nil, err
	}
	membership, err := session.JoinShardSet(joinCtx, worker.ShardSet, worker.ShardCount, worker.Name, listener, worker.Options)
	if err == nil {
		waitForSignal(ctx, membership.Done())
	}
	if closeError := session.Close(context.Background()); closeError != nil {
		n.client.logger.Warn("viewstamp: the close of a session is unconfirmed", "session_id", session.ID(), "error", closeError)
	}
	return membership, err
}
