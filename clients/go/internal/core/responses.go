package core

import (
	"context"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// isFinal reports whether a failure is the result of a request number, and so of all attempts of a write.
func isFinal(code wire.FailureCode) bool {
	switch code {
	case wire.FailureCode_FENCED, wire.FailureCode_QUOTA_EXCEEDED, wire.FailureCode_SESSION_NOT_FOUND,
		wire.FailureCode_NOT_FOUND, wire.FailureCode_ALREADY_EXISTS, wire.FailureCode_INSTANCE_REPLACED,
		wire.FailureCode_INSTANCE_IN_USE, wire.FailureCode_COMPACTED, wire.FailureCode_FUTURE_REVISION,
		wire.FailureCode_FAILED_PRECONDITION, wire.FailureCode_INVALID_ARGUMENT, wire.FailureCode_LIMIT_EXCEEDED,
		wire.FailureCode_SETTINGS_CHANGED:
		return true
	default:
		return false
	}
}

// isMemberRefusal reports whether another member may serve the call.
func isMemberRefusal(code wire.FailureCode) bool {
	return code == wire.FailureCode_NOT_PRIMARY || code == wire.FailureCode_UNAVAILABLE || code == wire.FailureCode_OUTCOME_UNKNOWN
}

func (c *Channel) onResponse(call *Call, response *wire.Response) {
	member, failure, isFirst := call.node, response.GetFailure(), call.isQueued
	now := getTime()
	if isFirst {
		c.failoverCount = 0
		call.queue.recordAttemptEnd(call, now)
		call.queue.restartWait(now)
		member.recordResult(call.sendTime, now)
		c.scheduleSend()
	}
	if failure != nil || call.streamHandler == nil {
		member.forgetRequest(call.attemptID)
		call.node = nil
	}
	if failure != nil {
		c.handleFailure(call, member, failure)
		return
	}
	if isFirst {
		call.queue.removeCall(call)
		call.queue.recordResult(call, member.responseBytes, now)
		c.recordService(now)
		if !call.isDone {
			call.Group = c.group
		}
	}
	if call.streamHandler == nil {
		call.complete(response, nil)
		return
	}
	if isFirst {
		call.deadline = never
		c.establishedStreams[call] = struct{}{}
	}
	if !call.streamHandler.HandleResponse(response, isFirst) {
		c.removeCall(call)
		call.isSuspended = true
	}
	call.complete(nil, nil)
}

func (c *Channel) recordService(now time.Duration) {
	c.unservedSince, c.lastServiceTime, c.lastRefusal, c.selector.refusalCount = never, now, "", 0
	c.stopResolver()
}

// recordRefusal applies what a failed attempt tells about the group and its members.
func (c *Channel) recordRefusal(sender *node, refusal *wire.Failure) {
	c.lastRefusal = refusal.Message
	if refusal.Code == wire.FailureCode_NAMESPACE_NOT_FOUND {
		c.retireGroup()
	} else if isMemberRefusal(refusal.Code) {
		c.selector.recordRefusal(sender.owner, refusal.Code, getTime(), time.Duration(refusal.RetryDelayMillis)*time.Millisecond)
		c.offerRoute(refusal.Route)
	}
}

func (c *Channel) handleFailure(call *Call, member *node, refusal *wire.Failure) {
	code, now, delay := refusal.Code, getTime(), time.Duration(refusal.RetryDelayMillis)*time.Millisecond
	failure := &Failure{Code: code, Message: refusal.Message}
	c.lastRefusal = refusal.Message
	switch {
	case isFinal(code):
		c.recordService(now)
		call.isUnresolved = false
		c.failCalls([]*Call{call}, failure)
	case isMemberRefusal(code) || code == wire.FailureCode_NAMESPACE_NOT_FOUND:
		call.isUnresolved = call.isUnresolved || (code == wire.FailureCode_OUTCOME_UNKNOWN && call.isWrite())
		c.retryCall(call)
		c.recordRefusal(member, refusal)
	case code == wire.FailureCode_OVERLOADED || code == wire.FailureCode_OUT_OF_ORDER:
		// No predecessor explains OUT_OF_ORDER for the first write, whose retries would otherwise have no delay.
		if code == wire.FailureCode_OVERLOADED || (call == call.queue.first && !c.writes.isDraining) {
			call.queue.recordOverload(call, now, delay)
		}
		c.unservedSince = never
		c.retryCall(call)
	case code == wire.FailureCode_CLIENT_EVICTED && call.isWrite():
		// The pause keeps a full client table from causing a loop of registrations.
		call.queue.recordOverload(call, now, delay)
		c.startRegistration(c.writes.createUnregistration())
		c.discardClientID(failure)
	default:
		c.failCalls([]*Call{call}, failure)
	}
}

// endAttempt stops waiting for the call's attempt, which may still execute.
func (c *Channel) endAttempt(call *Call) {
	member := call.node
	if member == nil {
		return
	}
	call.node = nil
	member.forgetRequest(call.attemptID)
	call.isUnresolved = call.isUnresolved || call.isWrite()
	if call.isQueued {
		call.queue.recordAttemptEnd(call, getTime())
	}
	if call.streamHandler != nil {
		cancellation := &wire.Request_CancelStream{CancelStream: &wire.Empty{}}
		member.sendMessage(&wire.Request{Id: call.attemptID, GroupId: c.group.ID, Body: cancellation})
	}
}

func (c *Channel) retryCall(call *Call) {
	c.endAttempt(call)
	if !call.isQueued {
		delete(c.establishedStreams, call)
		call.queue.addCall(call)
	}
	call.queue.cursor = call.queue.first
	c.writes.isDraining = c.writes.isDraining || call.isWrite()
	c.scheduleSend()
}

// retryCalls retries the calls that have an attempt and satisfy isSelected.
func (c *Channel) retryCalls(isSelected func(*Call) bool) {
	for _, call := range c.listCalls() {
		if call.node != nil && isSelected(call) {
			c.retryCall(call)
		}
	}
}

func (c *Channel) removeCall(call *Call) {
	c.endAttempt(call)
	delete(c.establishedStreams, call)
	if call.isQueued {
		call.queue.removeCall(call)
		c.scheduleSend()
	}
}

func (c *Channel) failCalls(calls []*Call, failure *Failure) {
	// A registration's failure fails further calls, which must not include any of these.
	for _, call := range calls {
		c.removeCall(call)
	}
	for _, call := range calls {
		call.fail(failure)
	}
}

// startRegistration sends a registration, or the unregistration that precedes one. Both may be repeated.
func (c *Channel) startRegistration(request *wire.Request) {
	call := newCall(context.Background(), c, &c.urgentCalls, request, CallOptions{Group: c.group})
	call.onDone = func() {
		c.isRegistering = false
		switch {
		case call.Group.Context.Err() != nil:
			// The writes go to the group's successor.
		case call.Failure == nil:
			c.writes.clientID = call.Response.GetWrite().GetClientId()
		case call.Failure.Code != wire.FailureCode_CLIENT_EVICTED:
			c.failCalls(c.writes.appendCalls(nil), call.Failure)
		}
	}
	c.isRegistering = true
	c.urgentCalls.addCall(call)
}

// discardClientID fails the writes that may have executed with an unknown outcome.
func (c *Channel) discardClientID(failure *Failure) {
	uncertainCalls := c.writes.discardClientID()
	for call := c.writes.first; call != nil; call = call.next {
		c.endAttempt(call)
		call.isUnresolved = false
	}
	for _, call := range uncertainCalls {
		call.isUnresolved = true
	}
	c.failCalls(uncertainCalls, failure)
}
