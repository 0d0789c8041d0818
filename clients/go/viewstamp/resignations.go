package viewstamp

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	maxShardsPerCommand = 1024
	// With two commands in flight, a release seldom waits for a round trip.
	maxCommandsInFlight = 2
)

type resignation struct {
	shard  int
	token  int64
	reason wire.ShardResignReason
	// Closed once the cluster has ended the grant, or the session has ended.
	confirmed chan struct{}
}

// resignationQueue sends the resignations of one membership, in as few log entries as possible.
type resignationQueue struct {
	lease    *lease
	shardSet string

	mutex       sync.Mutex
	unsent      []resignation
	senderCount int
	// By shard. Each would cause a grant that the worker cannot use while its renewals are late.
	deferred map[int]resignation
	// By shard: the latest token whose release the set has requested.
	requestedTokens map[int]int64
	isLeaving       bool
}

func newResignationQueue(lease *lease, shardSet string) *resignationQueue {
	return &resignationQueue{lease: lease, shardSet: shardSet, deferred: map[int]resignation{}, requestedTokens: map[int]int64{}}
}

// add must follow the end of the work under the grant.
func (q *resignationQueue) add(added resignation) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if added.reason == wire.ShardResignReason_SHARD_RESIGN_REASON_DEADLINE_PASSED &&
		!q.isLeaving && q.requestedTokens[added.shard] != added.token && q.lease.isLate() {
		q.sendDeferred(added.shard)
		q.deferred[added.shard] = added
	} else {
		q.send(added)
	}
}

func (q *resignationQueue) recordReleaseRequest(shard int, token int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.requestedTokens[shard] = max(token, q.requestedTokens[shard])
	q.sendDeferred(shard)
}

// sendAllDeferred also ends all deferrals if isLeaving is true.
func (q *resignationQueue) sendAllDeferred(isLeaving bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isLeaving = q.isLeaving || isLeaving
	q.send(slices.Collect(maps.Values(q.deferred))...)
	clear(q.deferred)
}

// sendAsTimedOut sends others and all deferred resignations so that the set grants the member nothing, and returns them.
func (q *resignationQueue) sendAsTimedOut(others []resignation) []resignation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	resignations := slices.AppendSeq(others, maps.Values(q.deferred))
	clear(q.deferred)
	for index := range resignations {
		resignations[index].reason = wire.ShardResignReason_SHARD_RESIGN_REASON_RELEASE_TIMED_OUT
	}
	q.send(resignations...)
	return resignations
}

// sendDeferred needs the mutex.
func (q *resignationQueue) sendDeferred(shard int) {
	if deferred, ok := q.deferred[shard]; ok {
		delete(q.deferred, shard)
		q.send(deferred)
	}
}

// send needs the mutex.
func (q *resignationQueue) send(resignations ...resignation) {
	if !q.lease.acceptsResignShards.Load() {
		for _, single := range resignations {
			go q.sendSingle(single)
		}
		return
	}
	q.unsent = append(q.unsent, resignations...)
	if len(resignations) > 0 && q.senderCount < maxCommandsInFlight {
		q.senderCount++
		go q.sendBatches()
	}
}

func (q *resignationQueue) sendSingle(single resignation) {
	q.lease.startResignation(FencingToken{fmt.Sprintf("%s/%d", q.shardSet, single.shard), single.token}, single.reason).waitForRelease()
	close(single.confirmed)
}

func (q *resignationQueue) sendBatches() {
	for batch := q.takeBatch(); len(batch) > 0; batch = q.takeBatch() {
		request := &wire.ResignShardsRequest{ShardSet: q.shardSet, Session: q.lease.reference}
		for _, entry := range batch {
			request.Shards = append(request.Shards, uint32(entry.shard))
			request.Tokens = append(request.Tokens, entry.token)
			request.Reasons = append(request.Reasons, entry.reason)
		}
		q.lease.startCommand(&wire.Command{Body: &wire.Command_ResignShards{ResignShards: request}}).waitForRelease()
		for _, entry := range batch {
			close(entry.confirmed)
		}
	}
}

// takeBatch ends its sender if the result is empty.
func (q *resignationQueue) takeBatch() []resignation {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := q.unsent[:min(len(q.unsent), maxShardsPerCommand)]
	if q.unsent = q.unsent[len(batch):]; len(batch) == 0 {
		q.unsent = nil
		q.senderCount--
	}
	return batch
}
