package core

import (
	"context"
	"slices"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func (c *Channel) onNodeChanged(changed *node) {
	if !changed.isReady {
		c.retryCalls(func(call *Call) bool { return call.node == changed })
	}
	if c.resolver != nil {
		c.resolver.onNodeChanged(changed)
	}
	for renewer := range c.renewers {
		renewer.onNodeChanged(changed)
	}
	c.scheduleSend()
}

// leaveNode moves the channel and its streams away from a stopping, sick or silent node, once another member is usable.
func (c *Channel) leaveNode(n *node, now time.Duration) {
	if c.selector == nil || !slices.Contains(c.selector.listNodes(), n) {
		return
	}
	if member, _ := c.selectMember(now); member != nil && member != n && !c.selector.findMember(member).shouldBeLeft() {
		c.retryCalls(func(call *Call) bool { return call.node == n && call.streamHandler != nil })
	}
	c.scheduleSend()
}

// leaveSickMembers also runs periodically, because no other member may be connected at the notice.
func (c *Channel) leaveSickMembers(now time.Duration) {
	for _, m := range c.selector.members {
		if m.isSick {
			c.leaveNode(m.node, now)
		}
	}
}

// maintainStandby addresses the group once per standby connection, which then reports each new view.
func (c *Channel) maintainStandby(now time.Duration) {
	standby := c.selector.maintainStandby(c.member, now)
	if standby == nil || !standby.isReady || standby.connection == c.selector.subscribedConnection {
		return
	}
	c.selector.subscribedConnection = standby.connection
	request := &wire.Request{GroupId: c.group.ID, Body: &wire.Request_LocatePrimary{LocatePrimary: &wire.Empty{}}}
	standby.sendRequest(request, handlerFunc(func(response *wire.Response) {
		standby.forgetRequest(response.Id)
		c.onViewReported(standby, response.GetRoute())
	}))
}

// spreadStreams moves the streams once to the member that the group's request to spread prefers. A client without
// calls, such as a router, would otherwise stay at the primary.
func (c *Channel) spreadStreams(now time.Duration) {
	if !c.selector.isSpread || c.selector.hasSpreadStreams {
		return
	}
	if member, _ := c.selectMember(now); member != nil && member == c.selector.members[0].node {
		c.selector.hasSpreadStreams = true
		c.retryCalls(func(call *Call) bool { return call.node != member && call.streamHandler != nil })
	}
}

// onViewReported leaves a replaced primary, unless that is sender. It may be paused or cut off.
func (c *Channel) onViewReported(sender *node, route *wire.Route) {
	selector := c.selector
	if selector == nil {
		c.offerRoute(route)
		return
	}
	former := selector.findPrimary()
	c.offerRoute(route)
	if former != nil && former != sender && former != selector.findPrimary() {
		selector.findMember(former).demotedUntil = getTime() + stallDemotion
		isSilent := former.isSilent(getTime())
		c.retryCalls(func(call *Call) bool { return call.node == former && (call.streamHandler != nil || isSilent) })
	}
}

func (c *Channel) onNotice(sender *node, response *wire.Response) {
	notice := response.GetRouteChange()
	c.onViewReported(sender, notice)
	if notice != nil && c.group != nil && notice.GroupId == c.group.ID {
		c.selector.updateSickMembers(sender, notice)
		c.leaveSickMembers(getTime())
	}
	if entry := response.GetAddressChange(); entry != nil && c.selector != nil {
		c.selector.updateAddress(entry)
	}
}

// offerRoute ignores nil, and the routes of other namespaces and of earlier groups.
func (c *Channel) offerRoute(route *wire.Route) {
	if route == nil {
		return
	}
	if c.group == nil || route.GroupId != c.group.ID {
		if route.Namespace != c.Namespace || route.GroupId <= c.retiredGroupID || (c.group != nil && route.GroupId < c.group.ID) {
			return
		}
		if c.group != nil {
			c.retireGroup()
		}
		c.stopResolver()
		c.group, c.selector = &Group{ID: route.GroupId}, &memberSelector{pool: c.pool}
		c.group.Context, c.group.cancel = context.WithCancelCause(context.Background())
	}
	if c.selector.offerRoute(route) {
		for renewer := range c.renewers {
			renewer.onNewView()
		}
	}
	c.scheduleSend()
}

// retireGroup fails the calls that belong to the group. The others wait for its successor.
func (c *Channel) retireGroup() {
	failure := c.createGroupEndFailure()
	c.group.cancel(failure)
	for renewer := range c.renewers {
		renewer.close()
	}
	c.stopResolver()
	c.discardClientID(failure)
	c.failCalls(slices.DeleteFunc(c.listCalls(), func(call *Call) bool { return call.Group == nil }), failure)
	c.retryCalls(func(*Call) bool { return true })
	c.retiredGroupID, c.group, c.selector, c.member = c.group.ID, nil, nil, nil
}

func (c *Channel) createGroupEndFailure() *Failure {
	return newFailure(wire.FailureCode_NAMESPACE_NOT_FOUND, "namespace %q was deleted or replaced", c.Namespace)
}

// resolveIfUnserved asks for the route if the members refuse or are silent, but not if they are slow.
func (c *Channel) resolveIfUnserved(waitStartTime, now time.Duration) {
	isResponsive := func(m *member) bool { return m.node != nil && m.node.isResponsive(now) }
	if c.selector == nil || (now-max(waitStartTime, c.lastServiceTime) > resolveDelay &&
		(c.selector.refusalCount > 0 || !slices.ContainsFunc(c.selector.members, isResponsive))) {
		c.pollResolver(now)
	}
}

func (c *Channel) pollResolver(now time.Duration) {
	if c.resolver == nil {
		nodes := c.pool.endpoints
		if c.selector != nil {
			nodes = slices.Concat(nodes, c.selector.listNodes())
		}
		c.resolver = newResolver(c, nodes, now)
	}
	c.resolver.poll(now)
}

func (c *Channel) stopResolver() {
	if c.resolver != nil {
		c.resolver.close()
		c.resolver = nil
	}
}

func (c *Channel) onResolveFailure(failure *Failure) {
	// With a route, the members decide whether the group still exists.
	if c.selector == nil {
		c.stopResolver()
		c.failCalls(c.listCalls(), failure)
	}
}
