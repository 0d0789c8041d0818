package core

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	// A paused node accepts a connection but does not finish the handshake, so the next is tried after this delay.
	connectStagger = 50 * time.Millisecond
	// For these times, all other members are preferred to one that has stalled, and to a backup that has refused.
	stallDemotion   = 2 * time.Second
	refusalDemotion = 5 * time.Second
	// maxProbeTime ends a probe that the member may have accepted, and that a slow disk delays.
	maxProbeTime = time.Second
)

type member struct {
	name string
	// nil while the address is unknown.
	node *node
	// Orders the members once the group has asked its clients to spread.
	randomRank   uint64
	avoidedUntil time.Duration
	demotedUntil time.Duration
	// According to the latest notice of a member that was not sick.
	isSick bool
}

// memberSelector keeps the newest route of one group, and orders its members by preference.
type memberSelector struct {
	pool         *Pool
	epoch, view  uint64
	primary      string
	isSpread     bool
	members      []*member
	refusalCount int
	// The streams have moved to the member that isSpread prefers.
	hasSpreadStreams bool
	// The standby connection on which locate_primary was sent last.
	subscribedConnection *connection
}

// offerRoute reports whether route has a new view.
func (s *memberSelector) offerRoute(route *wire.Route) bool {
	order := cmp.Or(cmp.Compare(route.Epoch, s.epoch), cmp.Compare(route.View, s.view))
	if order < 0 {
		return false
	}
	if order > 0 || route.Primary != "" {
		s.epoch, s.view, s.primary = route.Epoch, route.View, route.Primary
	}
	s.isSpread = s.isSpread || route.SpreadClients
	var members []*member
	for _, entry := range route.Members {
		m := &member{name: entry.Node, randomRank: rand.Uint64()}
		if index := slices.IndexFunc(s.members, func(known *member) bool { return known.name == entry.Node }); index >= 0 {
			m = s.members[index]
		}
		if order > 0 {
			// A view change explains the earlier refusals.
			m.avoidedUntil, s.refusalCount = 0, 0
			if m.name == s.primary {
				m.demotedUntil = 0
			}
		}
		members = append(members, m)
	}
	slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(s.getRank(a), s.getRank(b)) })
	s.members = members
	for _, entry := range route.Members {
		s.updateAddress(entry)
	}
	return order > 0
}

// updateSickMembers ignores the notices of a sick sender, which may be seconds old.
func (s *memberSelector) updateSickMembers(sender *node, notice *wire.Route) {
	if notice.Epoch == s.epoch && notice.View == s.view && !s.findMember(sender).isSick {
		for _, m := range s.members {
			m.isSick = slices.Contains(notice.SickNodes, m.name)
		}
	}
}

func (s *memberSelector) getRank(m *member) uint64 {
	if m.name == s.primary && !s.isSpread {
		return 0
	}
	return m.randomRank
}

func (s *memberSelector) updateAddress(entry *wire.RouteMember) {
	for _, m := range s.members {
		if m.name == entry.Node && entry.Address != "" {
			m.node = s.pool.getNode(entry.Address)
		}
	}
}

func (s *memberSelector) listNodes() []*node {
	var nodes []*node
	for _, m := range s.members {
		if m.node != nil {
			nodes = append(nodes, m.node)
		}
	}
	return nodes
}

// findPrimary returns nil while the primary or its address is unknown.
func (s *memberSelector) findPrimary() *node {
	for _, m := range s.members {
		if m.name == s.primary {
			return m.node
		}
	}
	return nil
}

// findMember returns a placeholder if n is no member.
func (s *memberSelector) findMember(n *node) *member {
	for _, m := range s.members {
		if m.node == n {
			return m
		}
	}
	return &member{node: n}
}

func (s *memberSelector) recordRefusal(n *node, code wire.FailureCode, now, minDelay time.Duration) {
	m := s.findMember(n)
	if code == wire.FailureCode_NOT_PRIMARY && m.name != s.primary {
		m.demotedUntil = now + refusalDemotion
	}
	m.avoidedUntil = max(m.avoidedUntil, now+max(minDelay, computeBackoff(s.refusalCount, 5*time.Millisecond, 500*time.Millisecond)))
	s.refusalCount++
}

// isProbed reports whether n has refused a call since the last result. It then gets one call of each kind at a time,
// because the refusal of a whole backlog would take the CPU time that a restarted node needs to load.
func (s *memberSelector) isProbed(n *node, now time.Duration) bool {
	return s.refusalCount > 0 && now < s.findMember(n).avoidedUntil+maxProbeTime
}

// shouldBeLeft reports whether the member is sick or stopping. It is then used only while no other is usable.
func (m *member) shouldBeLeft() bool {
	return m.isSick || (m.node != nil && m.node.isStopping)
}

// getDemotionEnd returns now for a member that is not demoted.
func (m *member) getDemotionEnd(now time.Duration) time.Duration {
	if m.shouldBeLeft() {
		return never
	}
	return max(now, m.demotedUntil)
}

// maintainStandby keeps a connection to the member that would follow current, so that a failover needs no handshake.
// It returns that member's node, or nil.
func (s *memberSelector) maintainStandby(current *node, now time.Duration) *node {
	for _, m := range s.members {
		if m.node != nil && m.node != current && !m.shouldBeLeft() {
			m.node.connect(now)
			m.node.pingIfSilent(now, standbyPingDelay)
			if m.node.failure == nil {
				return m.node
			}
		}
	}
	return nil
}

func (m *member) isUsable(now time.Duration) bool {
	return m.node.isResponsive(now) && now >= m.avoidedUntil
}

// getProgressTime covers all connections. They share the client's link, so a transfer on any can delay all.
func (s *memberSelector) getProgressTime() time.Duration {
	var latest time.Duration
	for _, m := range s.members {
		if m.node != nil {
			latest = max(latest, m.node.getProgressTime())
		}
	}
	return latest
}

// listMembers returns the members in the order of preference.
func (s *memberSelector) listMembers(now time.Duration) []*member {
	members := s.members
	if slices.ContainsFunc(members, func(m *member) bool { return m.getDemotionEnd(now) > now }) {
		members = slices.Clone(members)
		slices.SortStableFunc(members, func(a, b *member) int { return cmp.Compare(a.getDemotionEnd(now), b.getDemotionEnd(now)) })
	}
	return members
}

// selectMember returns the most preferred usable member other than excluded, or nil. It starts to connect to a better one.
func (s *memberSelector) selectMember(now time.Duration, excluded *node) *node {
	mayConnect := true
	for _, m := range s.listMembers(now) {
		if m.node == nil || m.node == excluded {
			continue
		}
		if m.isUsable(now) {
			return m.node
		}
		if mayConnect {
			m.node.connect(now)
			mayConnect = !m.node.isConnecting() || now-m.node.connectStartTime >= connectStagger
		}
	}
	return nil
}
