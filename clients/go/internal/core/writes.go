package core

import (
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const maxPendingWrites = 4096

// writeQueue numbers the writes to one group, so that each executes once and in order. The numbered
// writes are a prefix of the queue.
type writeQueue struct {
	callQueue
	// 0 while unregistered.
	clientID   uint64
	lastNumber uint64
	// After a refusal, the later writes in flight can only fail as out of order. So the queue sends
	// nothing until they have ended, and then sends all pending writes again in order.
	isDraining bool
}

// takeSendable returns the next write if it may be sent now, or nil. The caller must send it.
func (q *writeQueue) takeSendable(now time.Duration) *Call {
	q.isDraining = q.isDraining && q.inFlightCount > 0
	if q.clientID == 0 || q.isDraining {
		return nil
	}
	call := q.findSendable(now)
	// A write that is never sent leaves no gap, because it is numbered only here.
	if call != nil && call.number == 0 {
		if q.lastNumber+1 >= q.getLowestPendingNumber()+maxPendingWrites {
			return nil
		}
		q.lastNumber++
		call.number = q.lastNumber
	}
	return call
}

func (q *writeQueue) getLowestPendingNumber() uint64 {
	if q.first == nil || q.first.number == 0 {
		return q.lastNumber + 1
	}
	return q.first.number
}

// createUnregistration returns the request that abandons all numbers so far, and frees the client id.
func (q *writeQueue) createUnregistration() *wire.Request {
	return &wire.Request{Body: &wire.Request_Write{Write: &wire.Write{
		ClientId:            q.clientID,
		RequestNumber:       q.lastNumber + 1,
		LowestPendingNumber: q.lastNumber + 1,
		Command:             &wire.Command{Body: &wire.Command_UnregisterClient{UnregisterClient: &wire.Empty{}}},
	}}}
}

func createRegistration() *wire.Request {
	command := &wire.Command{Body: &wire.Command_RegisterClient{RegisterClient: &wire.Empty{}}}
	return &wire.Request{Body: &wire.Request_Write{Write: &wire.Write{Command: command}}}
}

// discardClientID returns the writes that may have executed under the id. The others get new numbers.
func (q *writeQueue) discardClientID() []*Call {
	var uncertainCalls []*Call
	// No write executes before a lower pending one, so a refused write covers all later attempts in flight.
	followsRefusedWrite := false
	for call := q.first; call != nil; call = call.next {
		followsRefusedWrite = followsRefusedWrite || (!call.isUnresolved && call.node == nil)
		if call.isUnresolved || !followsRefusedWrite {
			uncertainCalls = append(uncertainCalls, call)
		}
		call.number = 0
	}
	q.clientID, q.lastNumber, q.cursor = 0, 0, q.first
	return uncertainCalls
}
