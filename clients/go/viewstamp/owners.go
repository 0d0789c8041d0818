package viewstamp

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// MaxShardCount is the largest size of a shard set.
const MaxShardCount = 65536

// An update copies only the chunks of the table that it changes.
const chunkLength = 256

// GetShardIndex maps a key to a shard, with the hash that the clients of all languages share.
// It panics with an [*Error] unless shardCount is from 1 to [MaxShardCount].
//
// All processes must pass the same shardCount, or one key has two owners. Take it from the
// application's configuration, and not from [ShardOwners], whose count follows a resize.
func GetShardIndex(key string, shardCount int) int {
	if err := checkRange("shardCount", shardCount, 1, MaxShardCount); err != nil {
		panic(err)
	}
	digest := sha256.Sum256([]byte(key))
	return int(binary.BigEndian.Uint32(digest[:]) % uint32(shardCount))
}

// ShardOwner describes the current grant of a shard.
type ShardOwner struct {
	WorkerName string
	InstanceID string
	SessionID  int64
	Token      int64
}

type ownerChunk [chunkLength]ShardOwner

// ShardOwners is an immutable table of a shard set's owners.
type ShardOwners struct {
	Revision int64
	// ShardCount is 0 while the set does not exist.
	ShardCount int
	// A nil chunk has no owners.
	chunks [MaxShardCount / chunkLength]*ownerChunk
}

// GetOwner returns the owner of shard, or false if it has none.
func (t *ShardOwners) GetOwner(shard int) (ShardOwner, bool) {
	if shard < 0 || shard >= MaxShardCount || t.chunks[shard/chunkLength] == nil {
		return ShardOwner{}, false
	}
	owner := t.chunks[shard/chunkLength][shard%chunkLength]
	return owner, owner.Token != 0
}

// GetChangedShards returns, in ascending order, the shards whose owner differs in previous. nil stands for a table without owners.
func (t *ShardOwners) GetChangedShards(previous *ShardOwners) []int {
	if previous == nil {
		previous = &ShardOwners{}
	}
	var shards []int
	for chunkIndex, chunk := range &t.chunks {
		if chunk == previous.chunks[chunkIndex] {
			continue
		}
		for shard := chunkIndex * chunkLength; shard < (chunkIndex+1)*chunkLength; shard++ {
			owner, _ := t.GetOwner(shard)
			if previousOwner, _ := previous.GetOwner(shard); owner != previousOwner {
				shards = append(shards, shard)
			}
		}
	}
	return shards
}

// ObserveShardSet follows the owners of a set, which need not exist. It returns once the first table has arrived.
func (n *Namespace) ObserveShardSet(ctx context.Context, shardSet string) (*Observation[*ShardOwners], error) {
	ctx, cancel := n.client.applyTimeout(ctx)
	defer cancel()
	o := &Observation[*ShardOwners]{}
	builder := &ownersBuilder{observation: o, request: &wire.ObserveShardSetRequest{ShardSet: shardSet, AcceptPackedOwners: true}}
	o.stream.applyResponse = builder.applyResponse
	if err := o.stream.open(ctx, n, &wire.Request{Body: &wire.Request_ObserveShardSet{ObserveShardSet: builder.request}}); err != nil {
		return nil, err
	}
	// The first table can span several responses.
	if err := o.stream.waitForItem(ctx, func() bool { return o.current != nil }); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

// ownersBuilder turns batches of updates into tables.
type ownersBuilder struct {
	observation *Observation[*ShardOwners]
	request     *wire.ObserveShardSetRequest
	// The table of the current batch. It shares the unchanged chunks with observation.current.
	next ShardOwners
}

func (b *ownersBuilder) applyResponse(response *wire.Response, isFirst bool) bool {
	update, o := response.GetObserveShardSet(), b.observation
	if isFirst {
		// The entries of an interrupted batch are void.
		b.next = ShardOwners{}
		if update.GetResumed() && o.current != nil {
			b.next = *o.current
		}
	}
	// Release 0.3.0 sends this form.
	for _, entry := range update.GetOwners() {
		b.setOwner(entry.Shard, ShardOwner{string(entry.Value), entry.InstanceId, entry.SessionId, entry.Token})
	}
	b.applyPackedOwners(update.GetPackedOwners())
	if update.GetMore() {
		return true
	}
	b.request.Position = update.GetPosition()
	b.next.Revision, b.next.ShardCount = update.GetRevision(), int(update.GetShardCount())
	if o.current == nil || b.next.ShardCount != o.current.ShardCount || len(b.next.GetChangedShards(o.current)) > 0 {
		table := b.next
		o.current, o.isUnread = &table, true
	}
	return true
}

func (b *ownersBuilder) applyPackedOwners(packed *wire.PackedShardOwners) {
	// Number 0 stands for no owner.
	workers := make([]ShardOwner, 1, 1+len(packed.GetWorkers()))
	for _, worker := range packed.GetWorkers() {
		workers = append(workers, ShardOwner{WorkerName: string(worker.Value), InstanceID: worker.InstanceId, SessionID: worker.SessionId})
	}
	var shard uint32
	var token int64
	for index, number := range packed.GetWorkerNumbers() {
		shard += packed.ShardDeltas[index]
		token += packed.TokenDeltas[index]
		owner := workers[number]
		if number != 0 {
			owner.Token = token
		}
		b.setOwner(shard, owner)
	}
}

func (b *ownersBuilder) setOwner(shard uint32, owner ShardOwner) {
	chunkIndex, published := shard/chunkLength, b.observation.current
	chunk := b.next.chunks[chunkIndex]
	if chunk == nil {
		chunk = new(ownerChunk)
	} else if published != nil && chunk == published.chunks[chunkIndex] {
		copied := *chunk
		chunk = &copied
	}
	chunk[shard%chunkLength] = owner
	b.next.chunks[chunkIndex] = chunk
}
