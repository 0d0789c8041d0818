package core

import (
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	tickInterval     = 10 * time.Millisecond
	maxFailoverCount = 6
	// resolveDelay is how long the calls may lack a working member before any node is asked for the route.
	resolveDelay = 500 * time.Millisecond
	// For formerMemberTime after a failover, a transfer of the former member counts as an abandoned attempt.
	formerMemberTime       = 3 * time.Second
	firstReadResponseBytes = 64 << 10
)

// Channel sends the calls of one namespace to a member of its group, until each has a result.
// All calls in flight use one member. An established stream stays where it was opened.
type Channel struct {
	Namespace string
	pool      *Pool

	renewers map[*Renewer]struct{}
	// Streams of grants, and the registration.
	urgentCalls        callQueue
	reads              callQueue
	writes             writeQueue
	queues             [3]*callQueue
	establishedStreams map[*Call]struct{}
	isRegistering      bool

	// group and selector are nil while no route is known.
	group          *Group
	selector       *memberSelector
	resolver       *resolver
	retiredGroupID uint64
	member         *node
	// The members that the calls have recently left in a failover, with its time.
	formerMembers map[*node]time.Duration

	lastRefusal string
	// The moves since the last response. They lengthen the silence before a ping.
	failoverCount int
	// Since when the calls have had no result.
	unservedSince   time.Duration
	lastServiceTime time.Duration
	nextDeadline    time.Duration
	timer           *time.Timer
	isScheduled     bool
}

func newChannel(pool *Pool, namespace string) *Channel {
	c := &Channel{
		Namespace:          namespace,
		pool:               pool,
		renewers:           map[*Renewer]struct{}{},
		urgentCalls:        newCallQueue(),
		reads:              newCallQueue(),
		writes:             writeQueue{callQueue: newCallQueue()},
		establishedStreams: map[*Call]struct{}{},
		formerMembers:      map[*node]time.Duration{},
		unservedSince:      never,
		nextDeadline:       never,
	}
	c.reads.byteWindow.firstResponseBytes = firstReadResponseBytes
	c.queues = [...]*callQueue{&c.urgentCalls, &c.reads, &c.writes.callQueue}
	return c
}

// StartWrite queues a command, which executes at most once, and after all earlier commands of the channel.
func (c *Channel) StartWrite(ctx context.Context, command *wire.Command, options CallOptions) *Call {
	call := newCall(ctx, c, &c.writes.callQueue, command, options)
	call.hashesKeys = command.GetJoinShardSet().GetHashesKeys()
	return c.startCall(ctx, call)
}

// StartRead queues a request that may be repeated.
func (c *Channel) StartRead(ctx context.Context, request *wire.Request, options CallOptions) *Call {
	return c.startCall(ctx, newCall(ctx, c, &c.reads, request, options))
}

// StartStream queues a stream. ctx and options.Timeout limit only the time until its first response.
func (c *Channel) StartStream(ctx context.Context, request *wire.Request, options CallOptions, handler StreamHandler) *Call {
	call := newCall(ctx, c, c.selectQueue(request), request, options)
	call.streamRequest, call.streamHandler = request, handler
	return c.startCall(ctx, call)
}

// ResumeStream opens a stream again if its handler has suspended it.
func (c *Channel) ResumeStream(call *Call) {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	if call.isSuspended {
		call.isSuspended = false
		c.enqueueCall(call)
	}
}

// CloseStream ends a stream without a report to its handler.
func (c *Channel) CloseStream(call *Call) {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	call.isSuspended = false
	c.removeCall(call)
	call.complete(nil, newFailure(wire.FailureCode_UNAVAILABLE, "the stream is closed"))
}

// DescribeProblem returns the likely reason why calls have no result.
func (c *Channel) DescribeProblem() string {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	return c.describeProblem()
}

func (c *Channel) describeProblem() string {
	switch {
	case c.selector == nil && c.resolver == nil:
		return "no route is known"
	case c.selector == nil:
		return c.resolver.describeProblem()
	case c.lastRefusal != "":
		return c.lastRefusal
	}
	nodes := slices.DeleteFunc(c.selector.listNodes(), func(n *node) bool { return n.failure == nil })
	if len(nodes) == 0 {
		return "no member has answered"
	}
	return describeNodes(nodes)
}

// selectQueue runs without the pool's mutex.
func (c *Channel) selectQueue(request *wire.Request) *callQueue {
	if request.GetWatchGrants() != nil {
		return &c.urgentCalls
	}
	return &c.reads
}

// startCall takes the pool's mutex.
func (c *Channel) startCall(ctx context.Context, call *Call) *Call {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	if call.Failure != nil {
		call.fail(call.Failure)
		return call
	}
	if ctx.Done() != nil {
		call.stopCancellation = context.AfterFunc(ctx, func() {
			cause := ctx.Err()
			c.pool.mutex.Lock()
			defer c.pool.unlock()
			if !call.isDone {
				c.failCalls([]*Call{call}, c.createTimeoutFailure(cause))
			}
		})
	}
	c.enqueueCall(call)
	return call
}

func (c *Channel) enqueueCall(call *Call) {
	switch {
	case c.pool.isClosed:
		call.fail(errClosed)
	case call.Group != nil && call.Group != c.group:
		call.fail(c.createGroupEndFailure())
	case c.group == nil && !utf8.ValidString(c.Namespace):
		call.fail(newFailure(wire.FailureCode_INVALID_ARGUMENT, "namespace=%q is not valid UTF-8", c.Namespace))
	default:
		call.queue.addCall(call)
		c.nextDeadline = min(c.nextDeadline, call.deadline)
		c.scheduleSend()
	}
}

func (c *Channel) close() {
	if c.writes.clientID != 0 && c.writes.first == nil && c.member != nil {
		request := c.writes.createUnregistration()
		request.GroupId = c.group.ID
		c.member.sendRequest(request, handlerFunc(func(*wire.Response) {}))
	}
	c.failCalls(c.listCalls(), errClosed)
	for renewer := range c.renewers {
		renewer.close()
	}
	if c.timer != nil {
		c.timer.Stop()
	}
}

func (c *Channel) listQueuedCalls() []*Call {
	var calls []*Call
	for _, queue := range c.queues {
		calls = queue.appendCalls(calls)
	}
	return calls
}

func (c *Channel) listCalls() []*Call {
	calls := c.listQueuedCalls()
	for call := range c.establishedStreams {
		calls = append(calls, call)
	}
	return calls
}

func (c *Channel) scheduleSend() {
	if !c.isScheduled {
		c.isScheduled = true
		c.pool.scheduledChannels = append(c.pool.scheduledChannels, c)
	}
}

func (c *Channel) sendCalls() {
	if !slices.ContainsFunc(c.queues[:], func(queue *callQueue) bool { return queue.first != nil }) {
		c.unservedSince, c.nextDeadline = never, never
		if len(c.renewers) == 0 {
			c.stopResolver()
		}
		return
	}
	now := getTime()
	c.unservedSince = min(c.unservedSince, now)
	if c.timer == nil {
		c.timer = time.AfterFunc(tickInterval, c.runTimer)
	}
	c.resolveIfUnserved(c.unservedSince, now)
	member, mayWrite := c.selectMember(now)
	if member == nil {
		return
	}
	if c.writes.first != nil && c.writes.clientID == 0 && !c.isRegistering {
		c.startRegistration(createRegistration())
	}
	for _, queue := range c.queues {
		for call := queue.findCallToShed(now); call != nil; call = queue.findCallToShed(now) {
			c.failCalls([]*Call{call}, c.createTimeoutFailure(context.DeadlineExceeded))
		}
	}
	isProbed := c.selector.isProbed(member, now)
	for _, queue := range []*callQueue{&c.urgentCalls, &c.reads} {
		for call := queue.findSendable(now); call != nil; call = queue.findSendable(now) {
			if isProbed && queue.inFlightCount > 0 {
				break
			}
			queue.recordAttemptStart(call, now)
			call.sendAttempt(member, c.group.ID, now)
		}
	}
	for mayWrite && (!isProbed || c.writes.inFlightCount == 0) {
		call := c.writes.takeSendable(now)
		if call == nil {
			break
		}
		if call.hashesKeys && member.featureLevel < keyHashingLevel {
			c.failCalls([]*Call{call}, newFailure(wire.FailureCode_UNSUPPORTED,
				"key hashing needs feature_level=%d, but node %s has %d", keyHashingLevel, member.address, member.featureLevel))
			continue
		}
		c.writes.recordAttemptStart(call, now)
		call.sendAttempt(member, c.group.ID, now)
	}
}

// selectMember returns the member for new attempts or nil, and moves the calls away from one that has failed.
func (c *Channel) selectMember(now time.Duration) (member *node, mayWrite bool) {
	if c.selector == nil {
		return nil, false
	}
	c.stopAbandonedTransfers(now)
	current, progressTime := c.member, c.selector.getProgressTime()
	isStalled := slices.ContainsFunc(c.queues[:], func(queue *callQueue) bool { return queue.isStalled(now, progressTime) })
	if isStalled {
		c.selector.findMember(current).demotedUntil = now + stallDemotion
	}
	best := c.selector.selectMember(now, nil)
	if best == nil || best == current {
		return best, true
	}
	if current != nil && (isStalled || c.selector.findMember(current).isSick || !c.selector.findMember(current).isUsable(now)) {
		c.failoverCount = min(c.failoverCount+1, maxFailoverCount)
		c.formerMembers[current] = now
		// The streams of grants move too. They must not wait until the connection to a silent member times out.
		c.retryCalls(func(call *Call) bool { return call.node != best && (call.isQueued || call.queue == &c.urgentCalls) })
	} else if c.writes.inFlightCount > 0 {
		// In a planned move the writes in flight finish first, so that none is repeated.
		return current, false
	}
	c.member = best
	for _, queue := range c.queues {
		queue.restartWait(now)
	}
	return best, true
}

// stopAbandonedTransfers keeps such a transfer from taking half of a slow link from the attempt that replaces it.
func (c *Channel) stopAbandonedTransfers(now time.Duration) {
	for former, leaveTime := range c.formerMembers {
		if now-leaveTime > formerMemberTime {
			delete(c.formerMembers, former)
		} else if former.getProgressTime() > leaveTime {
			delete(c.formerMembers, former)
			former.closeUnusedTransfer()
		}
	}
}

// runTimer takes the pool's mutex.
func (c *Channel) runTimer() {
	c.pool.mutex.Lock()
	defer c.pool.unlock()
	c.timer = nil
	now := getTime()
	if now >= c.nextDeadline {
		c.expireCalls(now)
	}
	if c.member != nil {
		lateDelay := c.member.getLateDelay() << max(0, c.failoverCount-2)
		lateDelay += c.member.getTransferTime(c.reads.inFlightBytes+c.writes.inFlightBytes, now)
		if slices.ContainsFunc(c.queues[:], func(queue *callQueue) bool { return queue.getWait(now) > lateDelay }) {
			c.member.pingIfSilent(now, lateDelay)
		}
	}
	c.scheduleSend()
}

func (c *Channel) expireCalls(now time.Duration) {
	var expiredCalls []*Call
	calls := c.listQueuedCalls()
	c.nextDeadline = never
	for _, call := range calls {
		if call.deadline <= now {
			expiredCalls = append(expiredCalls, call)
		} else {
			c.nextDeadline = min(c.nextDeadline, call.deadline)
		}
	}
	// The scans of a long queue must not hold the mutex for most of the time.
	c.nextDeadline = max(c.nextDeadline, now+time.Duration(len(calls))*time.Microsecond)
	if len(expiredCalls) > 0 {
		c.failCalls(expiredCalls, c.createTimeoutFailure(context.DeadlineExceeded))
	}
}

func (c *Channel) createTimeoutFailure(cause error) *Failure {
	message := fmt.Sprintf("%v in namespace %q: %s", cause, c.Namespace, c.describeProblem())
	return &Failure{Code: wire.FailureCode_UNAVAILABLE, Message: message, Cause: cause}
}
