package viewstamp

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func joinSet(session *Session, shardSet string, shardCount int, listener *ShardListener, options ShardOptions) *ShardMembership {
	return must(session.JoinShardSet(background, shardSet, shardCount, createName(), listener, options))
}

func TestWorkInOnAcquiredNeverOverlapsAcrossWorkers(t *testing.T) {
	const shardCount = 1000
	shardSet := createName()
	var isServed [shardCount]atomic.Bool
	join := func() (*Namespace, *ShardMembership) {
		namespace := connectToCluster(t)
		return namespace, joinSet(openSession(namespace), shardSet, shardCount, &ShardListener{
			OnAcquired: func(ctx context.Context, shard int, token FencingToken) error {
				checkEqual(t, "another worker's work on "+token.Election, isServed[shard].Swap(true), false)
				<-ctx.Done()
				return ctx.Err()
			},
			OnReleased: func(shard int, token FencingToken, reason LossReason) {
				checkEqual(t, "IsHandoff of "+string(reason), reason.IsHandoff(), true)
				checkNoError(t, getError(namespace.WithFence(token).Put(background, shardSet, nil)))
				isServed[shard].Store(false)
			},
		}, ShardOptions{})
	}
	firstNamespace, first := join()
	waitForShardCount(t, first, shardCount)
	_, second := join()
	waitForShardCount(t, second, shardCount/2)
	checkNoError(t, firstNamespace.client.Close())
	waitForShardCount(t, second, shardCount)
	receiveValue(t, first.Done())

	table := must(must(connectToCluster(t).ObserveShardSet(background, shardSet)).Current())
	for shard := range shardCount {
		owner, _ := table.GetOwner(shard)
		checkEqual(t, "the token", GetShardToken(shardSet, shard, owner.Token), second.GetOwnership(shard).FencingToken())
	}
}

func TestLaterSessionWaitsForTheCallbacksOfAnEarlierOne(t *testing.T) {
	namespace, shardSet := connectToCluster(t), createName()
	events, finishRelease := make(chan string, 10), make(chan struct{})
	listener := &ShardListener{
		OnAcquired: func(context.Context, int, FencingToken) error {
			events <- "acquired"
			return nil
		},
		OnReleased: func(int, FencingToken, LossReason) {
			<-finishRelease
			events <- "released"
		},
	}
	session := openSession(namespace)
	joinSet(session, shardSet, 1, listener, ShardOptions{ReleaseTimeout: 10 * time.Millisecond})
	checkEqual(t, "the first event", receiveValue(t, events), "acquired")
	checkNoError(t, session.Close(background))

	later := openSession(namespace)
	membership := joinSet(later, shardSet, 1, listener, ShardOptions{})
	waitUntil(t, "the later grant", func() bool {
		leader := must(namespace.GetLeader(background, shardSet+"/0"))
		return leader != nil && leader.SessionID == later.ID()
	})
	time.Sleep(100 * time.Millisecond)
	checkEqual(t, "IsOwner during the earlier callback", membership.IsOwner(0), false)
	close(finishRelease)
	checkEqual(t, "the second event", receiveValue(t, events), "released")
	checkEqual(t, "the third event", receiveValue(t, events), "acquired")
}

func TestDisableForcedReleaseKeepsTheShardUntilTheCallbackReturns(t *testing.T) {
	namespace, shardSet, finishRelease := connectToCluster(t), createName(), make(chan struct{})
	listener := &ShardListener{OnReleased: func(int, FencingToken, LossReason) { <-finishRelease }}
	membership := joinSet(openSession(namespace), shardSet, 1, listener, ShardOptions{ReleaseTimeout: time.Millisecond, DisableForcedRelease: true})
	waitForShardCount(t, membership, 1)
	token := membership.GetOwnership(0).FencingToken()
	ctx, cancel := context.WithTimeout(background, 200*time.Millisecond)
	defer cancel()
	checkError(t, membership.Leave(ctx), shardSet, ErrOutcomeUnknown, context.DeadlineExceeded)
	checkNoError(t, getError(namespace.WithFence(token).Put(background, shardSet, nil)))
	close(finishRelease)
	receiveValue(t, membership.Done())
	checkError(t, getError(namespace.WithFence(token).Put(background, shardSet, nil)), shardSet, ErrFenced)
}

func TestSessionJoinsAgainWhileItLeaves(t *testing.T) {
	namespace, shardSet := connectToCluster(t), createName()
	session := openSession(namespace)
	cancelled, cancel := context.WithCancel(background)
	cancel()
	// The name of this set makes its shards look like those of the other.
	nested := joinSet(session, shardSet+"/1", 2, nil, ShardOptions{})
	for range 3 {
		membership := joinSet(session, shardSet, 4, nil, ShardOptions{})
		checkError(t, getError(session.JoinShardSet(background, shardSet, 4, "w", nil, ShardOptions{})), shardSet, ErrAlreadyExists)
		waitForShardCount(t, membership, 4)
		for shard := range 4 {
			must(namespace.WithFence(membership.GetOwnership(shard).FencingToken()).Put(background, shardSet, nil))
		}
		_ = membership.Leave(cancelled)
	}
	waitForShardCount(t, nested, 2)
}

func TestResignedShardReturnsWithAGreaterToken(t *testing.T) {
	membership := joinSet(openSession(connectToCluster(t)), createName(), 1, nil, ShardOptions{})
	waitForShardCount(t, membership, 1)
	ownership := membership.GetOwnership(0)
	checkNoError(t, ownership.Resign(background))
	waitForShardCount(t, membership, 1)
	checkEqual(t, "the earlier grant's reason", ownership.LossReason(), Resigned)
	checkEqual(t, "a greater token", membership.GetOwnership(0).FencingToken().Token > ownership.FencingToken().Token, true)
}

func TestOnReplacedMayCloseTheClient(t *testing.T) {
	namespace, shardSet, closeErrors := connectToCluster(t), createName(), make(chan error)
	listener := &ShardListener{OnReplaced: func() { closeErrors <- namespace.client.Close() }}
	predecessor := joinSet(openSession(namespace), shardSet, 2, listener, ShardOptions{InstanceID: "pod"})
	waitForShardCount(t, predecessor, 2)
	waitForShardCount(t, joinSet(openSession(connectToCluster(t)), shardSet, 2, nil, ShardOptions{InstanceID: "pod"}), 2)
	checkNoError(t, receiveValue(t, closeErrors))
	checkEqual(t, "IsReplaced", predecessor.IsReplaced(), true)
}

func TestSetStaysListedOnlyAfterAFailure(t *testing.T) {
	for expectedCount, leave := range []func(*ShardMembership, context.Context) error{(*ShardMembership).Leave, (*ShardMembership).LeaveAfterFailure} {
		namespace, shardSet := connectToCluster(t), createName()
		membership := joinSet(openSession(namespace), shardSet, 1, nil, ShardOptions{})
		waitForShardCount(t, membership, 1)
		checkNoError(t, leave(membership, background))
		owners := must(must(namespace.ObserveShardSet(background, shardSet)).Current())
		checkEqual(t, "ShardCount", owners.ShardCount, expectedCount)
	}
}

func TestSessionDropsAMembershipThatHasLeft(t *testing.T) {
	session := openSession(connectToCluster(t))
	membership := must(session.JoinShardSet(background, createName(), 1, "a", nil, ShardOptions{}))
	waitForShardCount(t, membership, 1)
	checkNoError(t, membership.Leave(background))
	session.mutex.Lock()
	defer session.mutex.Unlock()
	checkEqual(t, "the number of memberships", len(session.memberships)+len(session.updateReceivers), 0)
}
