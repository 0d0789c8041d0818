package core

import "time"

const (
	// The time that a member which answers pings gets for a call follows recent long waits, within these limits.
	minStallTimeout = 500 * time.Millisecond
	maxStallTimeout = 30 * time.Second
	stallMemory     = 30 * time.Second

	// A backlog sheds a call that has fewer round trips left, in the last part of its timeout.
	minRemainingRoundTrips = 4
	shedTimeoutDivisor     = 4
)

// callQueue lists the unfinished calls of one kind in the order of their start, and limits how many are in flight.
type callQueue struct {
	first, last *Call
	// All calls before this one are in flight. nil stands for the end.
	cursor *Call

	callCount     int
	inFlightCount int
	// Of requests.
	inFlightBytes int
	byteWindow    byteWindow
	overload      overloadControl
	// That of the latest result.
	roundTripTime time.Duration

	// Since when the current member has owed this queue a response. The wait continues across calls that are
	// abandoned, so that short timeouts do not hide a stall, but it excludes the time without an attempt in flight.
	waitingSince time.Duration
	idleSince    time.Duration
	stallTimeout time.Duration
	stallExpiry  time.Duration
}

func newCallQueue() callQueue {
	return callQueue{overload: overloadControl{window: firstWindow}, waitingSince: never}
}

func (q *callQueue) addCall(call *Call) {
	q.callCount++
	call.previous, call.next, call.isQueued = q.last, nil, true
	if q.last == nil {
		q.first = call
	} else {
		q.last.next = call
	}
	q.last = call
	if q.cursor == nil {
		q.cursor = call
	}
}

func (q *callQueue) removeCall(call *Call) {
	q.callCount--
	if q.cursor == call {
		q.cursor = call.next
	}
	if call.previous == nil {
		q.first = call.next
	} else {
		call.previous.next = call.next
	}
	if call.next == nil {
		q.last = call.previous
	} else {
		call.next.previous = call.previous
	}
	call.previous, call.next, call.isQueued = nil, nil, false
}

func (q *callQueue) appendCalls(calls []*Call) []*Call {
	for call := q.first; call != nil; call = call.next {
		calls = append(calls, call)
	}
	return calls
}

// findSendable returns the first call without an attempt if it may be sent now, or nil.
func (q *callQueue) findSendable(now time.Duration) *Call {
	responseBytes := q.inFlightCount * q.byteWindow.estimateResponseBytes(now)
	if !q.overload.allowsAttempt(now, q.inFlightCount) || q.inFlightBytes+responseBytes >= q.byteWindow.getLimit(now) {
		return nil
	}
	for q.cursor != nil && q.cursor.node != nil {
		q.cursor = q.cursor.next
	}
	return q.cursor
}

// findCallToShed returns the sendable call if it is too late for its response, or nil. A backlog that outlasts the
// timeout would otherwise send only such calls.
func (q *callQueue) findCallToShed(now time.Duration) *Call {
	call := q.findSendable(now)
	// A numbered write other than the first would leave a gap.
	if call == nil || q.callCount <= 3*(q.inFlightCount+1) || (call.number != 0 && call != q.first) ||
		call.deadline-now >= min(minRemainingRoundTrips*q.roundTripTime, (call.deadline-call.startTime)/shedTimeoutDivisor) {
		return nil
	}
	return call
}

func (q *callQueue) recordAttemptStart(call *Call, now time.Duration) {
	if q.inFlightCount == 0 && q.waitingSince != never {
		q.waitingSince += max(0, now-q.idleSince)
	}
	q.inFlightCount++
	q.inFlightBytes += len(call.body)
	q.waitingSince = min(q.waitingSince, now)
}

func (q *callQueue) recordAttemptEnd(call *Call, now time.Duration) {
	q.idleSince = now
	q.inFlightCount--
	q.inFlightBytes -= len(call.body)
}

func (q *callQueue) getWait(now time.Duration) time.Duration {
	if q.inFlightCount == 0 {
		return 0
	}
	return now - q.waitingSince
}

// isStalled reports whether the current member has answered no call of this queue for too long.
// The time before progressTime, in which the calls were behind a transfer, is excluded.
func (q *callQueue) isStalled(now, progressTime time.Duration) bool {
	return min(q.getWait(now), now-progressTime) > q.getStallTimeout(now)
}

// restartWait ends the wait at a response or a move. After a long wait, the next may be longer.
func (q *callQueue) restartWait(now time.Duration) {
	// A pause of this process at most doubles the timeout.
	wait := min(now-q.waitingSince, q.getStallTimeout(now), maxStallTimeout/2)
	if wait > minStallTimeout/2 {
		q.stallTimeout = max(2*wait, q.getStallTimeout(now)/2)
		q.stallExpiry = now + stallMemory
	}
	q.waitingSince = never
	if q.inFlightCount > 0 {
		q.waitingSince = now
	}
}

func (q *callQueue) getStallTimeout(now time.Duration) time.Duration {
	if now < q.stallExpiry {
		return q.stallTimeout
	}
	return minStallTimeout
}

func (q *callQueue) recordResult(call *Call, responseBytes int, now time.Duration) {
	q.byteWindow.recordResult(now, len(call.body), responseBytes)
	q.overload.recordResult(now)
	q.roundTripTime = now - call.sendTime
}

// recordOverload follows the end of the refused attempt of call.
func (q *callQueue) recordOverload(call *Call, now, delay time.Duration) {
	q.overload.recordRefusal(now, call.sendTime, delay, q.inFlightCount+1)
}
