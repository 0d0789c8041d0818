package viewstamp

import (
	"strconv"
	"strings"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// grantReceiver applies the updates of the stream of grants to one membership, on that membership's goroutine.
type grantReceiver struct {
	membership *ShardMembership
	memberID   int64
	// Each token is acted on once, so that a repeated report cannot revive a released shard.
	highestTokens map[int]int64
	// The grants that wait for a renewal.
	undelivered map[int]*wire.Grant
	// A preparation moves from here to the holder of its shard's grant.
	preparations map[int]*preparation
}

func newGrantReceiver(membership *ShardMembership, memberID int64) *grantReceiver {
	return &grantReceiver{membership, memberID, map[int]int64{}, map[int]*wire.Grant{}, map[int]*preparation{}}
}

func (r *grantReceiver) receiveUntilStopped() {
	m := r.membership
	var unusableTimeout <-chan time.Time
	for {
		period := m.lease.period.Load()
		r.deliverGrants()
		if len(r.undelivered) == 0 {
			unusableTimeout = nil
		} else if unusableTimeout == nil {
			unusableTimeout = time.After(m.lease.ttl)
		}
		select {
		case <-m.hasUpdates:
			for _, update := range m.takeUpdates() {
				r.applyUpdate(update)
			}
		case <-period.superseded:
		case <-unusableTimeout:
			// Renewals that are acknowledged too late to lead with still keep the grants alive.
			for shard := range r.undelivered {
				r.declineGrant(shard, wire.ShardResignReason_SHARD_RESIGN_REASON_ACQUIRE_FAILED)
			}
		case <-m.stopped:
			return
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
	if highest := r.highestTokens[shard]; grant.Token > highest || (grant.Token == highest && r.undelivered[shard] != nil) {
		r.highestTokens[shard], r.undelivered[shard] = grant.Token, grant
	}
}

func (r *grantReceiver) deliverGrants() {
	m := r.membership
	for shard, grant := range r.undelivered {
		period := m.lease.period.Load()
		if !period.isValid() {
			return
		}
		if !grant.ReleaseRequested && m.startHolder(shard, period, FencingToken{grant.Election, grant.Token}, r.preparations[shard]) {
			delete(r.undelivered, shard)
			delete(r.preparations, shard)
		} else {
			r.declineGrant(shard, wire.ShardResignReason_SHARD_RESIGN_REASON_UNSPECIFIED)
		}
	}
}

func (r *grantReceiver) declineGrant(shard int, reason wire.ShardResignReason) {
	grant := r.undelivered[shard]
	delete(r.undelivered, shard)
	go r.membership.lease.startResignation(FencingToken{grant.Election, grant.Token}, reason).waitForRelease()
}
