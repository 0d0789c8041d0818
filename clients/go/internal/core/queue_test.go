package core

import (
	"slices"
	"testing"
	"time"
)

func createWriteQueue(callCount int) (*writeQueue, []*Call) {
	queue := &writeQueue{callQueue: newCallQueue(), clientID: 7}
	for range callCount {
		queue.addCall(&Call{})
	}
	return queue, queue.appendCalls(nil)
}

func sendWrite(queue *writeQueue) *Call {
	call := queue.takeSendable(getTime())
	if call != nil {
		queue.recordAttemptStart(call, getTime())
		call.node = &node{}
	}
	return call
}

func TestRequestNumberStaysWithinTheLimitAboveTheLowestPendingOne(t *testing.T) {
	queue, calls := createWriteQueue(maxPendingWrites + 1)
	sendWrite(queue)
	for call := sendWrite(queue); call != nil; call = sendWrite(queue) {
		queue.recordAttemptEnd(call, getTime())
		queue.removeCall(call)
	}
	if queue.lastNumber != maxPendingWrites {
		t.Fatalf("lastNumber=%d while number 1 is pending", queue.lastNumber)
	}
	queue.removeCall(calls[0])
	if call := sendWrite(queue); call != calls[maxPendingWrites] || queue.getLowestPendingNumber() != maxPendingWrites+1 {
		t.Errorf("sent %+v with lowest_pending_number=%d", call, queue.getLowestPendingNumber())
	}
}

func TestUnsentWriteLeavesNoGap(t *testing.T) {
	queue, calls := createWriteQueue(3)
	sendWrite(queue)
	queue.removeCall(calls[1])
	if call := sendWrite(queue); call != calls[2] || call.number != 2 {
		t.Errorf("sent %+v, expected the third call with number 2", call)
	}
}

func TestEvictionKeepsOnlyWritesThatCannotHaveExecuted(t *testing.T) {
	queue, calls := createWriteQueue(5)
	for range 4 {
		sendWrite(queue)
	}
	// The first is in flight, the second is refused, the third is in flight behind it, and the fourth has an earlier attempt.
	calls[1].node, calls[3].isUnresolved = nil, true
	if uncertain := queue.discardClientID(); !slices.Equal(uncertain, []*Call{calls[0], calls[3]}) {
		t.Errorf("uncertain=%v of %v, expected the first and the fourth", uncertain, calls)
	}
}

func TestStallCountsAcrossAbandonedCallsButNotBetweenThem(t *testing.T) {
	queue, call, now := newCallQueue(), &Call{}, getTime()
	queue.recordAttemptStart(call, now)
	queue.recordAttemptEnd(call, now+300*time.Millisecond)
	now += time.Minute
	queue.recordAttemptStart(call, now)
	if queue.isStalled(now+100*time.Millisecond, 0) || !queue.isStalled(now+300*time.Millisecond, 0) {
		t.Errorf("wait=%v at the second attempt, expected 300ms", queue.getWait(now))
	}
}

func TestProgressOfATransferIsNoStall(t *testing.T) {
	queue, now := newCallQueue(), getTime()
	queue.recordAttemptStart(&Call{}, now)
	progressTime := now + time.Minute
	if queue.isStalled(progressTime+minStallTimeout, progressTime) || !queue.isStalled(progressTime+2*minStallTimeout, progressTime) {
		t.Error("the stall timeout does not count from the latest progress")
	}
}

func TestWindowCountsExpectedResponses(t *testing.T) {
	queue, now := newCallQueue(), getTime()
	queue.byteWindow.firstResponseBytes = firstReadResponseBytes
	for range maxWindow {
		queue.addCall(&Call{})
	}
	for call := queue.findSendable(now); call != nil; call = queue.findSendable(now) {
		queue.recordAttemptStart(call, now)
		call.node = &node{}
	}
	if queue.inFlightCount != minWindowBytes/firstReadResponseBytes {
		t.Errorf("inFlightCount=%d before the first response", queue.inFlightCount)
	}
}

func TestOnlyABacklogShedsACallThatIsTooLateForItsResponse(t *testing.T) {
	queue, now := newCallQueue(), getTime()
	queue.recordResult(&Call{sendTime: now - 100*time.Millisecond}, 0, now)
	late := &Call{startTime: now - 10*time.Second, deadline: now + 300*time.Millisecond}
	queue.addCall(late)
	if queue.findCallToShed(now) != nil {
		t.Error("a queue without a backlog has shed its call")
	}
	for range 10 {
		queue.addCall(&Call{deadline: never})
	}
	if queue.findCallToShed(now-time.Second) != nil || queue.findCallToShed(now) != late {
		t.Error("a backlog must shed a call with less than four round trips left, and no other")
	}
}
