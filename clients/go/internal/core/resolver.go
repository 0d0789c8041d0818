package core

import (
	"slices"
	"strings"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// A node answers from gossip, which may not have a new namespace yet, so NAMESPACE_NOT_FOUND must repeat.
const requiredDenialCount = 4

// resolver asks one node after another for a channel's route, without waiting long for any, until close.
type resolver struct {
	channel         *Channel
	nodes           []*node
	requestIDs      map[*node]uint64
	lastRefusal     string
	attemptCount    int
	denialCount     int
	nextAttemptTime time.Duration
}

// newResolver removes duplicates from nodes, and starts with the responsive ones.
func newResolver(channel *Channel, nodes []*node, now time.Duration) *resolver {
	r := &resolver{channel: channel, requestIDs: map[*node]uint64{}}
	for _, isResponsive := range []bool{true, false} {
		for _, n := range nodes {
			if (!isResponsive || n.isResponsive(now)) && !slices.Contains(r.nodes, n) {
				r.nodes = append(r.nodes, n)
			}
		}
	}
	return r
}

func isTemporary(code wire.FailureCode) bool {
	return code == wire.FailureCode_OVERLOADED || isMemberRefusal(code)
}

func (r *resolver) poll(now time.Duration) {
	if now >= r.nextAttemptTime {
		n := r.nodes[r.attemptCount%len(r.nodes)]
		r.nextAttemptTime = now + computeBackoff(r.attemptCount/len(r.nodes), 100*time.Millisecond, time.Second)
		r.attemptCount++
		n.connect(now)
		r.sendRequest(n)
	}
}

func (r *resolver) onNodeChanged(changed *node) {
	if !slices.Contains(r.nodes, changed) {
		return
	}
	delete(r.requestIDs, changed)
	r.sendRequest(changed)
	if !changed.isReady && r.attemptCount < len(r.nodes) {
		r.nextAttemptTime = 0
	}
	// A rejected handshake ends the calls only if no node is reachable.
	var rejection *Failure
	for _, n := range r.nodes {
		if n.failure == nil {
			return
		}
		if !isTemporary(n.failure.Code) {
			rejection = n.failure
		}
	}
	if rejection != nil {
		r.channel.onResolveFailure(rejection)
	}
}

func (r *resolver) describeProblem() string {
	if r.lastRefusal != "" {
		return r.lastRefusal
	}
	return describeNodes(r.nodes[:min(3, len(r.nodes))])
}

func describeNodes(nodes []*node) string {
	var problems []string
	for _, n := range nodes {
		if n.failure != nil {
			problems = append(problems, n.failure.Message)
		} else {
			problems = append(problems, "no response from node "+n.address)
		}
	}
	return strings.Join(problems, "; ")
}

func (r *resolver) close() {
	for n, id := range r.requestIDs {
		n.forgetRequest(id)
	}
}

func (r *resolver) sendRequest(n *node) {
	if n.isReady && r.requestIDs[n] == 0 {
		request := &wire.ResolveRequest{Namespace: r.channel.Namespace, RetiredGroupId: r.channel.retiredGroupID}
		r.requestIDs[n] = n.sendRequest(
			&wire.Request{Body: &wire.Request_Resolve{Resolve: request}},
			handlerFunc(func(response *wire.Response) { r.onResponse(n, response) }))
	}
}

func (r *resolver) onResponse(n *node, response *wire.Response) {
	n.forgetRequest(response.Id)
	delete(r.requestIDs, n)
	failure := response.GetFailure()
	switch {
	case response.GetRoute().GetGroupId() > r.channel.retiredGroupID:
		r.channel.offerRoute(response.GetRoute())
	case isTemporary(failure.GetCode()):
		r.lastRefusal = "node " + n.address + ": " + failure.Message
	case failure != nil && failure.Code != wire.FailureCode_NAMESPACE_NOT_FOUND:
		r.channel.onResolveFailure(newFailure(failure.Code, "%s", failure.Message))
	default:
		denial := newFailure(wire.FailureCode_NAMESPACE_NOT_FOUND, "namespace %q does not exist", r.channel.Namespace)
		r.lastRefusal = denial.Message
		if r.denialCount++; r.denialCount >= requiredDenialCount {
			r.channel.onResolveFailure(denial)
		}
	}
}
