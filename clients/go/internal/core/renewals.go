package core

import (
	"math"
	"slices"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	// lateDivisor gives the part of the TTL after which an unanswered renewal is late.
	lateDivisor         = 8
	renewalPollInterval = 20 * time.Millisecond
	// outageRetryDelay applies to refusals once nothing has been acknowledged for a TTL.
	outageRetryDelay = time.Second
	maxOpenAttempts  = 64
)

type renewal struct {
	request              *wire.RenewSessionsRequest
	onResponse           func(*wire.RenewSessionsResponse)
	dueTime, nextDueTime time.Duration
	isHedged             bool
}

type renewalAttempt struct {
	renewal   *renewal
	node      *node
	requestID uint64
	sendTime  time.Duration
}

// Renewer sends the renewals of one session, which bypass the queues of its channel. Only the latest renewal is sent
// or repeated. The attempts of earlier ones stay open.
type Renewer struct {
	channel *Channel
	group   *Group
	ttl     time.Duration
	// nil once the latest renewal is acknowledged.
	current  *renewal
	attempts []*renewalAttempt
	// Due times increase strictly, because they also order the renewals.
	lastDueTime time.Duration
	// The due time of the oldest renewal that follows the last acknowledged one.
	unacknowledgedSince time.Duration
	roundTripTime       time.Duration
	failureCount        int
	retryTime           time.Duration
	timer               *time.Timer
}

// NewRenewer returns the renewer of a session of group. The caller must close it.
func (c *Channel) NewRenewer(group *Group, ttl time.Duration) *Renewer {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	r := &Renewer{channel: c, group: group, ttl: ttl, lastDueTime: -never, unacknowledgedSince: never}
	r.timer = time.AfterFunc(never, func() {
		c.pool.mutex.Lock()
		defer c.pool.unlock()
		r.poll()
	})
	c.renewers[r] = struct{}{}
	return r
}

// StartRenewal sends a renewal that has been due for lateness. onResponse gets its first acknowledgement, unless a later
// renewal has had one. It runs under the pool's mutex, so it must not block or call this package.
func (r *Renewer) StartRenewal(request *wire.RenewSessionsRequest, lateness time.Duration, onResponse func(*wire.RenewSessionsResponse)) {
	r.channel.pool.mutex.Lock()
	defer r.channel.pool.unlock()
	// The two clocks of the caller's lateness and of getTime can differ by a suspension.
	dueTime := max(getTime()-lateness, r.lastDueTime+1)
	r.lastDueTime = dueTime
	if r.current != nil {
		r.current.nextDueTime = dueTime
	}
	r.current = &renewal{request: request, onResponse: onResponse, dueTime: dueTime, nextDueTime: never}
	r.unacknowledgedSince, r.retryTime = min(r.unacknowledgedSince, dueTime), 0
	r.poll()
}

// Close abandons all attempts.
func (r *Renewer) Close() {
	r.channel.pool.mutex.Lock()
	defer r.channel.pool.unlock()
	r.close()
}

func (r *Renewer) close() {
	delete(r.channel.renewers, r)
	r.current = nil
	r.endAttempts(func(*renewalAttempt) bool { return true })
	r.timer.Stop()
}

func (r *Renewer) onNodeChanged(changed *node) {
	for _, attempt := range slices.Clone(r.attempts) {
		if attempt.node == changed && !changed.isReady {
			r.failAttempt(attempt)
		}
	}
	r.poll()
}

func (r *Renewer) onNewView() {
	r.failureCount, r.retryTime = 0, 0
	r.poll()
}

func (r *Renewer) findCurrentAttempt() *renewalAttempt {
	for _, attempt := range r.attempts {
		if attempt.renewal == r.current {
			return attempt
		}
	}
	return nil
}

func (r *Renewer) hasOpenAttempt(n *node) bool {
	return slices.ContainsFunc(r.attempts, func(attempt *renewalAttempt) bool { return attempt.node == n })
}

func (r *Renewer) poll() {
	c, now := r.channel, getTime()
	if r.current == nil || c.group != r.group || c.pool.isClosed {
		r.timer.Stop()
		return
	}
	if r.findCurrentAttempt() == nil && now >= r.retryTime {
		// The channel follows the group's changes also while the client has only renewals.
		c.selectMember(now)
		if n := r.selectNode(now, nil); n != nil {
			r.sendAttempt(n, now)
		}
	}
	nextTime := r.retryTime
	if attempt := r.findCurrentAttempt(); attempt != nil {
		if nextTime = attempt.sendTime + max(r.ttl/lateDivisor, 2*r.roundTripTime); now >= nextTime {
			r.hedgeAttempt(attempt.node, now)
		}
	}
	c.resolveIfUnserved(r.unacknowledgedSince, now)
	r.timer.Reset(max(nextTime-now, renewalPollInterval))
}

// hedgeAttempt adds no attempt to a connection with an unanswered renewal, so uniform slowness causes few hedges.
func (r *Renewer) hedgeAttempt(late *node, now time.Duration) {
	late.pingIfSilent(now, r.ttl/lateDivisor)
	if r.current.isHedged {
		return
	}
	selector, target := r.channel.selector, late
	if other := r.selectNode(now, late); other != nil {
		if target = other; !r.hasOpenAttempt(other) {
			r.current.isHedged = true
			r.sendAttempt(other, now)
		}
	} else {
		selector.selectMember(now, late)
	}
	if len(selector.members) == 1 || target.isTransferring(now) {
		target.openRenewalConnection(now)
	}
}

// selectNode returns nil only if no connection is ready, so no retry delay or suspicion delays a renewal.
func (r *Renewer) selectNode(now time.Duration, excluded *node) *node {
	var best *node
	bestRank := math.MaxInt
	for _, m := range r.channel.selector.listMembers(now) {
		if m.node == nil {
			continue
		}
		n, rank := m.node.getRenewalNode(), 0
		if !n.isResponsive(now) || now < m.avoidedUntil || m.shouldBeLeft() {
			rank += 4
		}
		if r.hasOpenAttempt(n) {
			rank += 2
		}
		if n.isTransferring(now) {
			rank++
		}
		if n.isReady && n != excluded && rank < bestRank {
			best, bestRank = n, rank
		}
	}
	return best
}

func (r *Renewer) sendAttempt(n *node, now time.Duration) {
	attempt := &renewalAttempt{renewal: r.current, node: n, sendTime: now}
	r.current.request.DelayMillis = uint32(min((now - r.unacknowledgedSince).Milliseconds(), math.MaxInt32))
	attempt.requestID = n.sendRequest(&wire.Request{
		GroupId:       r.group.ID,
		TimeoutMillis: uint32(min(r.ttl.Milliseconds(), math.MaxInt32)),
		Body:          &wire.Request_RenewSessions{RenewSessions: r.current.request},
	}, handlerFunc(func(response *wire.Response) { r.onResponse(attempt, response) }))
	if r.attempts = append(r.attempts, attempt); len(r.attempts) > maxOpenAttempts {
		r.endAttempt(r.attempts[0])
	}
}

func (r *Renewer) endAttempts(isSelected func(*renewalAttempt) bool) {
	r.attempts = slices.DeleteFunc(r.attempts, func(attempt *renewalAttempt) bool {
		isEnded := isSelected(attempt)
		if isEnded {
			attempt.node.forgetRequest(attempt.requestID)
		}
		return isEnded
	})
}

func (r *Renewer) endAttempt(attempt *renewalAttempt) {
	r.endAttempts(func(other *renewalAttempt) bool { return other == attempt })
}

func (r *Renewer) failAttempt(attempt *renewalAttempt) {
	r.endAttempt(attempt)
	if attempt.renewal != r.current {
		return
	}
	if now := getTime(); now-r.unacknowledgedSince > r.ttl {
		r.retryTime = now + outageRetryDelay
	} else if r.failureCount > 0 {
		r.retryTime = now + min(renewalPollInterval<<min(r.failureCount-1, 20), r.ttl/lateDivisor)
	}
	r.failureCount++
}

func (r *Renewer) onResponse(attempt *renewalAttempt, response *wire.Response) {
	defer r.poll()
	if failure := response.GetFailure(); failure != nil {
		r.failAttempt(attempt)
		r.channel.recordRefusal(attempt.node, failure)
		return
	}
	r.endAttempt(attempt)
	acknowledged, now := attempt.renewal, getTime()
	if acknowledged.dueTime < r.unacknowledgedSince {
		return
	}
	r.unacknowledgedSince, r.roundTripTime, r.failureCount = acknowledged.nextDueTime, now-attempt.sendTime, 0
	if acknowledged == r.current {
		r.current = nil
	}
	// A member that has dropped a renewal is preferred again after a TTL.
	r.endAttempts(func(other *renewalAttempt) bool { return other.sendTime < attempt.sendTime-r.ttl })
	r.channel.recordService(now)
	acknowledged.onResponse(response.GetRenewSessions())
}
