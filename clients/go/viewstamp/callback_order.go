package viewstamp

import (
	"context"
	"slices"
	"sync"
)

// callbackOrder keeps the callbacks of one worker for one shard from overlapping, across all sessions of a client.
type callbackOrder struct {
	mutex      sync.Mutex
	unfinished map[shardKey][]*callbackSequence
}

type shardKey struct {
	namespace, shardSet string
	shard               int
}

// callbackSequence stands for the callbacks of one grant or one preparation.
type callbackSequence struct {
	key        shardKey
	membership *ShardMembership
	// nil for a preparation.
	ownership *Leadership
	// Closed when the callbacks have returned, or have been skipped.
	finished chan struct{}
}

// addSequence returns a new sequence, and the unfinished ones that it must wait for.
func (o *callbackOrder) addSequence(m *ShardMembership, shard int, ownership *Leadership) (sequence *callbackSequence, predecessors []*callbackSequence) {
	sequence = &callbackSequence{shardKey{m.lease.channel.Namespace, m.shardSet, shard}, m, ownership, make(chan struct{})}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, other := range o.unfinished[sequence.key] {
		if other.membership.listener == m.listener || other.membership.workerName == m.workerName {
			predecessors = append(predecessors, other)
		}
	}
	if o.unfinished == nil {
		o.unfinished = map[shardKey][]*callbackSequence{}
	}
	o.unfinished[sequence.key] = append(o.unfinished[sequence.key], sequence)
	return sequence, predecessors
}

func (o *callbackOrder) finishSequence(sequence *callbackSequence) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	close(sequence.finished)
	o.unfinished[sequence.key] = slices.DeleteFunc(o.unfinished[sequence.key], func(other *callbackSequence) bool { return other == sequence })
	if len(o.unfinished[sequence.key]) == 0 {
		delete(o.unfinished, sequence.key)
	}
}

func (s *callbackSequence) hasValidGrant() bool {
	return s.ownership != nil && s.ownership.IsLeader()
}

// waitForSequences returns false if ctx ends first.
func waitForSequences(ctx context.Context, sequences []*callbackSequence) bool {
	for _, sequence := range sequences {
		if !waitForSignal(ctx, sequence.finished) {
			return false
		}
	}
	return true
}
