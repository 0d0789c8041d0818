package viewstamp

import (
	"strconv"
	"strings"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// grantReceiver applies the updates of the stream of grants to one membership, on that membership's goroutine.
type grantReceiver struct {
	membership *ShardMembership
	memberID   int64
	// Each token is acted on once, so that a repeated report cannot revive a released shard.
	highestTokens map[int]int64
	// The grants that wait for a timely renewal.
	undelivered map[int]*wire.Grant
	// A preparation moves from here to the holder of its shard's grant.
	preparations map[int]*preparation
	// The resignations since the renewals have become excessively late.
	lateResignations []resignation
}

func newGrantReceiver(membership *ShardMembership, memberID int64) *grantReceiver {
	return &grantReceiver{membership, memberID, map[int]int64{}, map[int]*wire.Grant{}, map[int]*preparation{}, nil}
}

func (r *grantReceiver) receiveUntilStopped() {
	m := r.membership
	for {
		period, state := m.lease.period.Load(), m.lease.lateness.Load()
		r.applyLateness(state)
		r.deliverGrants()
		select {
		case <-m.hasUpdates:
			for _, update := range m.takeUpdates() {
				r.applyUpdate(update)
			}
		case <-period.superseded:
		case <-state.replaced:
		case <-m.stopped:
			return
		}
	}
}

// applyLateness asks for the lost shards after a timely renewal, or gives them up after late ones.
func (r *grantReceiver) applyLateness(state *lateness) {
	m := r.membership
	if state.isExcessive() {
		// Such renewals keep the session alive, so its shards would stay unserved.
		resignations := []resignation{}
		for shard := range r.undelivered {
			resignations = append(resignations, r.takeUndelivered(shard))
		}
		if r.lateResignations == nil {
			r.lateResignations = []resignation{}
			m.startOverdueRelease()
		}
		r.lateResignations = append(r.lateResignations, m.resignations.sendAsTimedOut(resignations)...)
	} else if !m.lease.isLate() {
		m.resignations.sendAllDeferred(false)
		if resignations := r.lateResignations; resignations != nil {
			r.lateResignations = nil
			go func() {
				for _, late := range resignations {
					<-late.confirmed
				}
				m.finishOverdueRelease()
			}()
		}
	}
}

func (r *grantReceiver) applyUpdate(update *wire.GrantsUpdate) {
	m := r.membership
	for _, replaced := range update.GetReplacedMemberships() {
		if replaced.ShardSet == m.shardSet && replaced.MemberId == r.memberID {
			m.startLeave(ReleaseRequested, 0)
		}
	}
	prefix := m.shardSet + "/"
	for _, grant := range update.GetGrants() {
		if index, ok := strings.CutPrefix(grant.Election, prefix); ok && grant.Kind == wire.Grant_SHARD && grant.Token > m.tokenFloor {
			// This fails for a shard of a set whose name starts with prefix.
			if shard, err := strconv.Atoi(index); err == nil {
				r.applyGrant(shard, grant)
			}
		}
	}
	if m.listener.OnPrepare != nil {
		// The update that grants a shard also ends its preparation, whose state the grant must get first.
		r.deliverGrants()
		r.applyPreparations(update)
	}
}

func (r *grantReceiver) applyPreparations(update *wire.GrantsUpdate) {
	m, ids := r.membership, map[int]int64{}
	if update.GetListsAllPreparations() {
		for shard := range r.preparations {
			ids[shard] = 0
		}
	}
	for _, list := range update.GetPreparations() {
		if list.ShardSet == m.shardSet {
			for index, shard := range list.Shards {
				ids[int(shard)] = list.Ids[index]
			}
		}
	}
	for shard, id := range ids {
		if earlier := r.preparations[shard]; earlier != nil && earlier.id != id {
			earlier.cancel(nil)
			delete(r.preparations, shard)
		}
		if id != 0 && r.preparations[shard] == nil {
			r.preparations[shard] = m.startPreparation(shard, id)
		}
	}
}

func (r *grantReceiver) applyGrant(shard int, grant *wire.Grant) {
	holder := r.membership.getHolder(shard)
	if holder != nil && grant.Token > holder.ownership.token.Token {
		holder.ownership.lose(DeadlinePassed)
	} else if holder != nil && grant.Token == holder.ownership.token.Token && grant.ReleaseRequested {
		holder.ownership.lose(ReleaseRequested)
	}
	if grant.ReleaseRequested && grant.Token >= r.highestTokens[shard] {
		r.membership.resignations.recordReleaseRequest(shard, grant.Token)
	}
	if highest := r.highestTokens[shard]; grant.Token > highest || (grant.Token == highest && r.undelivered[shard] != nil) {
		r.highestTokens[shard], r.undelivered[shard] = grant.Token, grant
		if grant.ReleaseRequested {
			r.membership.resignations.add(r.takeUndelivered(shard))
		}
	}
}

func (r *grantReceiver) deliverGrants() {
	m := r.membership
	for shard, grant := range r.undelivered {
		period := m.lease.period.Load()
		if (!period.isValid() || m.lease.lateness.Load().isLate) && m.activeCtx.Err() == nil {
			return
		}
		if m.activeCtx.Err() == nil && m.startHolder(shard, period, FencingToken{grant.Election, grant.Token}, r.preparations[shard]) {
			delete(r.undelivered, shard)
			delete(r.preparations, shard)
		} else {
			m.resignations.add(r.takeUndelivered(shard))
		}
	}
}

func (r *grantReceiver) takeUndelivered(shard int) resignation {
	token := r.undelivered[shard].Token
	delete(r.undelivered, shard)
	return resignation{shard: shard, token: token, confirmed: make(chan struct{})}
}
