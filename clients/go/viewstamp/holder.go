package viewstamp

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// shardHolder runs OnAcquired and OnReleased for one grant, and resigns it. It has no goroutine between the two.
type shardHolder struct {
	membership *ShardMembership
	shard      int
	ownership  *Leadership
	sequence   *callbackSequence
	// True from the start of OnAcquired.
	isStarted atomic.Bool
	isOverdue atomic.Bool
	// nil until the application reports one.
	load atomic.Pointer[float32]
	// Closed once OnAcquired has returned or has been skipped. hasFailed is then final.
	acquired  chan struct{}
	hasFailed bool
	// Runs OnReleased on whichever goroutine arrives first, and makes the others wait for its return.
	releaseOnce sync.Once
}

// startHolder returns false if the worker is leaving. Otherwise the holder ends prepared, which may be nil.
func (m *ShardMembership) startHolder(shard int, period *validityPeriod, token FencingToken, prepared *preparation) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLeaving {
		return false
	}
	ownership := newLeadership(m.lease, period, token)
	sequence, predecessors := m.lease.client.callbackOrder.addSequence(m, shard, ownership)
	h := &shardHolder{
		membership: m,
		shard:      shard,
		ownership:  ownership,
		sequence:   sequence,
		acquired:   make(chan struct{}),
	}
	m.holders[shard] = h
	m.running.Add(1)
	removeHolder := period.releases.addHolder(h)
	context.AfterFunc(h.ownership.ctx.Context, func() {
		defer removeHolder()
		h.releaseShard()
	})
	go h.acquireShard(predecessors, prepared)
	return true
}

func (h *shardHolder) isOwner() bool {
	return h.isStarted.Load() && h.ownership.IsLeader()
}

func (h *shardHolder) acquireShard(predecessors []*callbackSequence, prepared *preparation) {
	defer close(h.acquired)
	m, ownership := h.membership, h.ownership
	var err error
	if prepared != nil {
		defer prepared.cancel(nil)
		predecessors = slices.DeleteFunc(predecessors, func(other *callbackSequence) bool { return other == prepared.sequence })
		prepared.cancelStart()
		// A grant can precede the end of OnPrepare, whose state OnAcquired then gets.
		err = h.waitForCallback(prepared.returned, "the rest of PreparationTimeout", prepared.getRemainingTime())
	}
	for index := 0; index < len(predecessors) && err == nil; index++ {
		err = h.waitForCallback(predecessors[index].finished, "ReleaseTimeout", m.options.ReleaseTimeout)
	}
	starts := err == nil && ownership.IsLeader()
	if starts && prepared != nil && !prepared.markAcquired() {
		// A leave has ended the preparation first, and the grant can end during its OnDiscard.
		err = h.waitForCallback(prepared.sequence.finished, "ReleaseTimeout", m.options.ReleaseTimeout)
		starts = err == nil && ownership.IsLeader()
	}
	if starts {
		h.isStarted.Store(true)
		if m.listener.serveGrant != nil {
			err = m.listener.serveGrant(h)
		} else if m.listener.OnAcquired != nil {
			err = m.listener.OnAcquired(ownership.Context(), h.shard, ownership.token)
		}
	}
	if err != nil && ownership.IsLeader() {
		m.lease.client.logger.Warn("viewstamp: the acquisition of a shard has failed", "shard", ownership.token.Election, "error", err)
		h.hasFailed = true
		ownership.lose(Resigned)
	}
}

// waitForCallback also fails at the loss of the grant.
func (h *shardHolder) waitForCallback(returned <-chan struct{}, option string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(h.ownership.Context(), timeout)
	defer cancel()
	if !waitForSignal(ctx, returned) {
		return fmt.Errorf("an earlier callback of the shard has not returned within %s=%v", option, timeout)
	}
	return nil
}

// releaseShard runs at the loss of the grant.
func (h *shardHolder) releaseShard() {
	m := h.membership
	m.mutex.Lock()
	if m.holders[h.shard] == h {
		delete(m.holders, h.shard)
	}
	m.mutex.Unlock()
	stopTimer := func() bool { return true }
	if !m.options.DisableForcedRelease {
		stopTimer = time.AfterFunc(m.options.ReleaseTimeout, h.resignOverdueShard).Stop
	}
	h.callOnReleased()
	m.lease.client.callbackOrder.finishSequence(h.sequence)
	if stopTimer() {
		h.resignShard(h.getResignReason())
	} else {
		<-h.ownership.released
		m.finishOverdueRelease()
	}
}

// callOnReleased must not take the membership's mutex, which a preempted caller of IsOwner can hold.
func (h *shardHolder) callOnReleased() {
	h.releaseOnce.Do(func() {
		// The end of the period may still be cancelling its grants.
		<-h.ownership.ctx.Context.Done()
		<-h.acquired
		if onReleased := h.membership.listener.OnReleased; h.isStarted.Load() && onReleased != nil {
			onReleased(h.shard, h.ownership.token, h.getReleaseReason())
		}
	})
}

// getReleaseReason accounts for a handoff that has become a loss while it waited for OnAcquired.
func (h *shardHolder) getReleaseReason() LossReason {
	switch reason := h.ownership.LossReason(); {
	case !reason.IsHandoff():
		return reason
	case h.membership.lease.ctx.Err() != nil:
		return SessionEnded
	case h.isOverdue.Load() || !h.ownership.ctx.period.checkDeadline():
		return DeadlinePassed
	default:
		return reason
	}
}

func (h *shardHolder) getResignReason() wire.ShardResignReason {
	switch reason := h.ownership.LossReason(); {
	case h.hasFailed:
		return wire.ShardResignReason_SHARD_RESIGN_REASON_ACQUIRE_FAILED
	case reason == DeadlinePassed:
		return wire.ShardResignReason_SHARD_RESIGN_REASON_DEADLINE_PASSED
	case reason == Resigned && len(h.ownership.resignRequested) > 0:
		return wire.ShardResignReason_SHARD_RESIGN_REASON_DECLINED
	default:
		return wire.ShardResignReason_SHARD_RESIGN_REASON_UNSPECIFIED
	}
}

func (h *shardHolder) resignOverdueShard() {
	m := h.membership
	h.isOverdue.Store(true)
	m.lease.client.logger.Warn("viewstamp: the release of a shard has timed out", "shard", h.ownership.token.Election)
	m.startOverdueRelease()
	h.resignShard(wire.ShardResignReason_SHARD_RESIGN_REASON_RELEASE_TIMED_OUT)
}

func (h *shardHolder) resignShard(reason wire.ShardResignReason) {
	h.membership.resignations.add(resignation{h.shard, h.ownership.token.Token, reason, h.ownership.released})
	h.membership.running.Done()
}

// startOverdueRelease must precede a resignation that has timed out, and finishOverdueRelease follow its confirmation.
func (m *ShardMembership) startOverdueRelease() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.overdueCount++
}

// finishOverdueRelease asks for shards again once all callbacks that have timed out have returned.
func (m *ShardMembership) finishOverdueRelease() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.overdueCount--; m.overdueCount == 0 && !m.isLeaving {
		request := &wire.ClearStuckMemberRequest{ShardSet: m.shardSet, Session: m.lease.reference}
		go m.lease.startCommand(&wire.Command{Body: &wire.Command_ClearStuckMember{ClearStuckMember: request}}).waitForRelease()
	}
}
