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
	c.scheduleSend()
}

// leaveNode moves the channel and its streams away from a stopping or silent node, once another member is usable.
func (c *Channel) leaveNode(n *node, now time.Duration) {
	if c.selector == nil || !slices.Contains(c.selector.listNodes(), n) {
		return
	}
	if member, _ := c.selectMember(now); member != nil && member != n && !member.isStopping {
		c.retryCalls(func(call *Call) bool { return call.node == n && call.streamHandler != nil })
	}
	c.scheduleSend()
}

func (c *Channel) onNotice(response *wire.Response) {
	c.offerRoute(response.GetRouteChange())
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
	c.selector.offerRoute(route)
	c.scheduleSend()
}

// retireGroup fails the calls that belong to the group. The others wait for its successor.
func (c *Channel) retireGroup() {
	failure := c.createGroupEndFailure()
	c.group.cancel(failure)
	c.stopResolver()
	c.discardClientID(failure)
	c.failCalls(slices.DeleteFunc(c.listCalls(), func(call *Call) bool { return call.Group == nil }), failure)
	c.retryCalls(func(*Call) bool { return true })
	c.retiredGroupID, c.group, c.selector, c.member = c.group.ID, nil, nil, nil
}

func (c *Channel) createGroupEndFailure() *Failure {
	return newFailure(wire.FailureCode_NAMESPACE_NOT_FOUND, "namespace %q was deleted or replaced", c.Namespace)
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
