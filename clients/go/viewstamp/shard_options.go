package viewstamp

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	maxWeight             = 10_000
	defaultReleaseTimeout = 30 * time.Second
)

// ShardListener holds the callbacks of a worker. Each may be nil.
//
// The callbacks of one shard never overlap, also across the sessions of a client that use the same
// listener or worker name. Those of different shards run concurrently, each on its own goroutine.
type ShardListener struct {
	// OnAcquired starts the work on a shard. It may return at once, or do the work until ctx is done.
	// ctx is the grant's [Leadership.Context]. An error before the loss gives the shard to another worker.
	OnAcquired func(ctx context.Context, shard int, token FencingToken) error
	// OnReleased follows each OnAcquired, once that has returned and the grant is lost. The shard moves when it returns,
	// so it must wait for all work that OnAcquired has left running. In a handoff, fenced writes succeed until then.
	OnReleased func(shard int, token FencingToken, reason LossReason)
	// OnReplaced reports that a later process has taken over the instance id, and that this worker has left the set.
	OnReplaced func()
}

// ShardOptions say how a worker joins a shard set. The zero value has the defaults.
type ShardOptions struct {
	// InstanceID is stable across restarts. A new process with this id takes over its predecessor's shards.
	InstanceID string
	// RejoinTimeout is how long the shards stay reserved after the worker has left or failed. It needs InstanceID.
	RejoinTimeout time.Duration
	// Weight sets the worker's share, from 1, the default, to 10,000.
	Weight int
	// MaxShards limits the worker's share, unless it is 0.
	MaxShards int
	// ReleaseTimeout is the time after a loss at which a shard moves although its callbacks still run. The default is 30 s.
	ReleaseTimeout time.Duration
	// DisableForcedRelease keeps a shard beyond ReleaseTimeout, until its callbacks have returned.
	DisableForcedRelease bool
	// DisableResize refuses the indexes beyond the count with which the worker has joined.
	DisableResize bool
}

func (o *ShardOptions) applyDefaults() {
	o.Weight = cmp.Or(o.Weight, 1)
	o.ReleaseTimeout = cmp.Or(o.ReleaseTimeout, defaultReleaseTimeout)
}

func (o *ShardOptions) check() error {
	if o.RejoinTimeout != 0 && o.InstanceID == "" {
		return newArgumentError("RejoinTimeout=%v needs an InstanceID", o.RejoinTimeout)
	}
	return cmp.Or(
		checkRange("Weight", o.Weight, 1, maxWeight),
		checkRange("MaxShards", o.MaxShards, 0, MaxShardCount),
		checkRange("RejoinTimeout", o.RejoinTimeout, 0, 24*time.Hour),
		checkRange("ReleaseTimeout", o.ReleaseTimeout, time.Millisecond, 24*time.Hour))
}

func (o *ShardOptions) encode() *wire.JoinShardSetRequest {
	request := &wire.JoinShardSetRequest{
		InstanceId:           o.InstanceID,
		RejoinTimeoutMillis:  o.RejoinTimeout.Milliseconds(),
		Weight:               proto.Uint32(uint32(o.Weight)),
		AcceptsResize:        !o.DisableResize,
		ReleaseTimeoutMillis: o.ReleaseTimeout.Milliseconds(),
	}
	if o.MaxShards != 0 {
		request.MaxShards = proto.Uint32(uint32(o.MaxShards))
	}
	return request
}

func checkRange[T cmp.Ordered](parameter string, value, minimum, maximum T) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return newArgumentError("%s=%v is not from %v to %v", parameter, value, minimum, maximum)
}
