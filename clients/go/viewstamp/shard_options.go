package viewstamp

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	maxWeight                 = 10_000
	defaultReleaseTimeout     = 30 * time.Second
	defaultPreparationTimeout = time.Minute
	defaultLeaveTimeout       = 20 * time.Second
	maxShardTimeout           = 24 * time.Hour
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
	// OnPrepare loads a shard's state while another worker still serves it, before a handoff or as a standby, and returns
	// when the state is ready. It gives no right to write, and OnAcquired must catch up with the owner's later changes.
	// After an error the owner keeps the shard. ctx is done before OnAcquired or OnDiscard, one of which follows.
	// A shard without an owner is granted without a preparation.
	OnPrepare func(ctx context.Context, shard int) error
	// OnDiscard drops the state of a preparation that no OnAcquired follows. A leave does not wait for it.
	OnDiscard func(shard int)
	// OnReplaced reports that a later process has taken over the instance id, and that this worker has left the set.
	OnReplaced func()

	// serveGrant replaces OnAcquired in RunWorker.
	serveGrant func(holder *shardHolder) error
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
	// KeyHashing declares that the worker maps keys to shards with [GetShardIndex] and the join's count.
	// While the set has workers or grants, it then refuses a resize and any join with another count.
	KeyHashing bool
	// NoKeyHashing declares that the worker maps no keys to shards with the join's count.
	// Workers with different counts can be in a set together only if all declare this.
	NoKeyHashing bool
	// PreparationTimeout is how long the worker may take to complete its next preparation. The default is 60 s.
	PreparationTimeout time.Duration
	// LeaveTimeout is how long a leave or a close goes on serving the shards whose successors are still preparing.
	// The default is 20 s if the listener has OnPrepare. Otherwise, and with a negative value, a leave does not wait.
	LeaveTimeout time.Duration
	// Zone is the worker's failure domain. The standbys of its shards are in another one, if there is one.
	Zone string
	// Version is the application's version. While those of a set differ, a new worker waits up to 30 s for the shards
	// of one that leaves before balancing gives it any, so that a deploy moves each shard once.
	Version string
}

func (o *ShardOptions) applyDefaults(prepares bool) {
	if prepares {
		o.LeaveTimeout = cmp.Or(o.LeaveTimeout, defaultLeaveTimeout)
	}
	o.PreparationTimeout = cmp.Or(o.PreparationTimeout, defaultPreparationTimeout)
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
		checkRange("RejoinTimeout", o.RejoinTimeout, 0, maxShardTimeout),
		checkRange("PreparationTimeout", o.PreparationTimeout, time.Millisecond, maxShardTimeout),
		checkRange("ReleaseTimeout", o.ReleaseTimeout, time.Millisecond, maxShardTimeout))
}

func (o *ShardOptions) encode() *wire.JoinShardSetRequest {
	request := &wire.JoinShardSetRequest{
		InstanceId:               o.InstanceID,
		RejoinTimeoutMillis:      o.RejoinTimeout.Milliseconds(),
		Weight:                   proto.Uint32(uint32(o.Weight)),
		AcceptsResize:            !o.DisableResize,
		ReleaseTimeoutMillis:     o.ReleaseTimeout.Milliseconds(),
		HashesKeys:               o.KeyHashing,
		HashesNoKeys:             o.NoKeyHashing,
		PreparationTimeoutMillis: o.PreparationTimeout.Milliseconds(),
		Zone:                     o.Zone,
		Version:                  o.Version,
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
