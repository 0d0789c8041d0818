package core

import (
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// duplicateDivisor gives the part of its timeout after which a renewal is late. The timeout is half of the TTL.
const duplicateDivisor = 4

// duplicate is the attempt of a late renewal on a second member. The first member may be slow only for renewals,
// or answer too slowly for the TTL but too soon for the stall timeout.
type duplicate struct {
	interval time.Duration
	dueTime  time.Duration
	// The node and request id of the awaited attempt.
	node      *node
	attemptID uint64
}

func (d *duplicate) endAttempt() {
	if d.node != nil {
		d.node.forgetRequest(d.attemptID)
		d.node = nil
	}
}

// duplicateLateRenewals keeps the first attempts open. After a refusal it repeats a duplicate at the same interval.
func (c *Channel) duplicateLateRenewals(now time.Duration) {
	for call := c.renewals.first; call != nil; call = call.next {
		d := call.duplicate
		if d != nil && d.node != nil && !d.node.isReady {
			d.endAttempt()
		}
		if d == nil || call.node == nil || d.node != nil || now < d.dueTime {
			continue
		}
		if d.node = c.selector.selectMember(now, call.node); d.node == nil {
			continue
		}
		d.dueTime = now + d.interval
		d.attemptID = d.node.addHandler(handlerFunc(func(response *wire.Response) {
			d.endAttempt()
			if response.GetFailure() == nil {
				c.removeCall(call)
				c.recordService()
				call.complete(response, nil)
			}
		}))
		call.writeRequest(d.node, d.attemptID, c.group.ID, now)
	}
}
