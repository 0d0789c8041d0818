package viewstamp

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// preparingWorker reports its callbacks. Its OnPrepare returns what the test sends to prepareResults.
type preparingWorker struct {
	*ShardMembership
	session        *Session
	events         chan string
	prepareResults chan error
}

func joinPreparingWorker(t *testing.T, shardSet string, options ShardOptions) *preparingWorker {
	w := &preparingWorker{session: openSession(connectToCluster(t)), events: make(chan string, 100), prepareResults: make(chan error)}
	w.ShardMembership = joinSet(w.session, shardSet, 1, &ShardListener{
		OnPrepare: func(ctx context.Context, _ int) error {
			w.events <- "prepare"
			select {
			case err := <-w.prepareResults:
				return err
			case <-ctx.Done():
				w.events <- "cancel"
				return ctx.Err()
			}
		},
		OnDiscard: func(int) { w.events <- "discard" },
		OnAcquired: func(context.Context, int, FencingToken) error {
			w.events <- "acquired"
			return nil
		},
		OnReleased: func(int, FencingToken, LossReason) { w.events <- "released" },
	}, options)
	return w
}

func (w *preparingWorker) expectEvents(t *testing.T, expectedEvents ...string) {
	t.Helper()
	for _, expected := range expectedEvents {
		checkEqual(t, "the callback", receiveValue(t, w.events), expected)
	}
}

func startOwnerAndSuccessor(t *testing.T, options ShardOptions) (owner, successor *preparingWorker) {
	shardSet := createName()
	owner = joinPreparingWorker(t, shardSet, options)
	owner.expectEvents(t, "acquired")
	return owner, joinPreparingWorker(t, shardSet, ShardOptions{LeaveTimeout: -1})
}

func getShardSet(m *ShardMembership) *wire.ShardSetInfo {
	request := &wire.GetShardSetRequest{ShardSet: m.shardSet, WithStatistics: true}
	namespace := m.lease.client.GetNamespace("default")
	call := namespace.channel.StartRead(background, &wire.Request{Body: &wire.Request_GetShardSet{GetShardSet: request}}, namespace.createOptions())
	return must(Future[*wire.ShardSetInfo]{call, (*wire.Response).GetGetShardSet}.Wait())
}

func configureStandby(m *ShardMembership) {
	settings := &wire.ManageShardSetRequest_Configure{Configure: &wire.ShardSetSettings{StandbyCount: proto.Uint32(1)}}
	request := &wire.ManageShardSetRequest{ShardSet: m.shardSet, Action: settings}
	must(m.lease.startCommand(&wire.Command{Body: &wire.Command_ManageShardSet{ManageShardSet: request}}).waitForResult())
}

func TestCloseServesUntilTheSuccessorHasPrepared(t *testing.T) {
	owner, successor := startOwnerAndSuccessor(t, ShardOptions{LeaveTimeout: time.Hour})
	closeErrors := make(chan error)
	go func() { closeErrors <- owner.session.Close(background) }()
	successor.expectEvents(t, "prepare")
	time.Sleep(200 * time.Millisecond)
	checkEqual(t, "IsOwner during the preparation", owner.IsOwner(0), true)
	successor.prepareResults <- nil
	owner.expectEvents(t, "released")
	successor.expectEvents(t, "acquired")
	checkNoError(t, receiveValue(t, closeErrors))
	checkNoError(t, successor.Leave(background))
	successor.expectEvents(t, "released")
	checkEqual(t, "the number of further callbacks", len(successor.events), 0)
}

func TestGrantAtTheLeaveTimeoutWaitsForOnPrepare(t *testing.T) {
	owner, successor := startOwnerAndSuccessor(t, ShardOptions{LeaveTimeout: 100 * time.Millisecond})
	configureStandby(owner.ShardMembership)
	successor.expectEvents(t, "prepare")
	checkNoError(t, owner.Leave(background))
	waitUntil(t, "the successor's grant", func() bool { return successor.getHolder(0) != nil })
	time.Sleep(100 * time.Millisecond)
	checkEqual(t, "IsOwner during OnPrepare", successor.IsOwner(0), false)
	successor.prepareResults <- nil
	successor.expectEvents(t, "acquired")
}

func TestGrantIsGivenUpWhenOnPrepareHangs(t *testing.T) {
	shardSet := createName()
	owner := joinPreparingWorker(t, shardSet, ShardOptions{LeaveTimeout: -1})
	owner.expectEvents(t, "acquired")
	configureStandby(owner.ShardMembership)
	successor := joinPreparingWorker(t, shardSet, ShardOptions{PreparationTimeout: 6 * time.Second, LeaveTimeout: -1})
	successor.expectEvents(t, "prepare")
	checkNoError(t, owner.Leave(background))
	// The set grants the shard again after a backoff, without a preparation.
	successor.expectEvents(t, "cancel", "discard", "acquired")
}

func TestGrantWaitsOnlyForTheRestOfThePreparationTimeout(t *testing.T) {
	m := &ShardMembership{options: ShardOptions{PreparationTimeout: time.Hour}}
	p := &preparation{membership: m, startTime: time.Now().Add(-40 * time.Minute)}
	checkEqual(t, "the remaining time", p.getRemainingTime().Round(10*time.Minute), 20*time.Minute)
	preparedTime := time.Now().Add(-10 * time.Minute)
	m.lastPreparedTime.Store(&preparedTime)
	checkEqual(t, "the remaining time after another preparation", p.getRemainingTime().Round(10*time.Minute), 50*time.Minute)
}

func TestGrantThatEndsDuringOnDiscardIsNotAcquired(t *testing.T) {
	shardSet := createName()
	owner := joinPreparingWorker(t, shardSet, ShardOptions{LeaveTimeout: -1})
	owner.expectEvents(t, "acquired")
	configureStandby(owner.ShardMembership)
	events, unblocked := make(chan string, 100), make(chan struct{})
	successor := joinSet(openSession(connectToCluster(t)), shardSet, 1, &ShardListener{
		OnPrepare: func(ctx context.Context, _ int) error {
			events <- "prepare"
			<-ctx.Done()
			return ctx.Err()
		},
		OnDiscard: func(int) {
			<-unblocked
			events <- "discard"
		},
		OnAcquired: func(context.Context, int, FencingToken) error {
			events <- "acquired"
			return nil
		},
	}, ShardOptions{ReleaseTimeout: 5 * time.Second})
	checkEqual(t, "the callback", receiveValue(t, events), "prepare")
	checkNoError(t, owner.Leave(background))
	waitUntil(t, "the successor's grant", func() bool { return successor.getHolder(0) != nil })
	holder := successor.getHolder(0)

	checkNoError(t, successor.Leave(background))
	close(unblocked)

	checkEqual(t, "the callback", receiveValue(t, events), "discard")
	receiveValue(t, holder.sequence.finished)
	checkEqual(t, "the number of further callbacks", len(events), 0)
}

func TestFailureEndsTheWaitForSuccessors(t *testing.T) {
	owner, successor := startOwnerAndSuccessor(t, ShardOptions{LeaveTimeout: time.Hour})
	leaveErrors := make(chan error)
	go func() { leaveErrors <- owner.Leave(background) }()
	successor.expectEvents(t, "prepare")
	go func() { leaveErrors <- owner.LeaveAfterFailure(background) }()
	owner.expectEvents(t, "released")
	checkNoError(t, errors.Join(receiveValue(t, leaveErrors), receiveValue(t, leaveErrors)))
	successor.prepareResults <- nil
	successor.expectEvents(t, "acquired")
}

func TestFailedOrAbandonedPreparationIsDiscarded(t *testing.T) {
	owner, successor := startOwnerAndSuccessor(t, ShardOptions{LeaveTimeout: -1})
	configureStandby(owner.ShardMembership)
	successor.expectEvents(t, "prepare")
	successor.prepareResults <- errors.New("no state")
	// The set asks again after a backoff.
	successor.expectEvents(t, "discard", "prepare")
	checkNoError(t, successor.Leave(background))
	successor.expectEvents(t, "cancel", "discard")
	checkEqual(t, "the number of the owner's further callbacks", len(owner.events), 0)
}

func TestStandbysTakeOverWithTheirPreparedState(t *testing.T) {
	const shardCount = 600
	shardSet := createName()
	var coldCount atomic.Int32
	join := func(zone string) *ShardMembership {
		var isPrepared [shardCount]atomic.Bool
		return joinSet(openSession(connectToCluster(t)), shardSet, shardCount, &ShardListener{
			OnPrepare: func(_ context.Context, shard int) error {
				checkEqual(t, fmt.Sprint("an earlier preparation of shard ", shard), isPrepared[shard].Swap(true), false)
				return nil
			},
			OnDiscard: func(shard int) { isPrepared[shard].Store(false) },
			OnAcquired: func(_ context.Context, shard int, _ FencingToken) error {
				if !isPrepared[shard].Swap(false) {
					coldCount.Add(1)
				}
				return nil
			},
		}, ShardOptions{Zone: zone, Version: "1", LeaveTimeout: -1})
	}
	first := join("a")
	waitUntil(t, "the first acquisitions", func() bool { return coldCount.Load() == shardCount })
	configureStandby(first)
	second := join("b")
	waitUntil(t, "a standby for each shard", func() bool {
		members := getShardSet(first).Members
		return members[0].StandbyShardCount == shardCount/2 && members[1].StandbyShardCount == shardCount/2
	})
	member := getShardSet(first).Members[0]
	checkEqual(t, "the labels", member.Version == "1" && (member.Zone == "a" || member.Zone == "b"), true)
	checkNoError(t, first.Leave(background))
	waitForShardCount(t, second, shardCount)
	checkEqual(t, "the number of acquisitions without a preparation", coldCount.Load(), shardCount)
}

func TestPreparationsThatComputeStartGradually(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	namespace := connectTo(t, Config{Endpoints: []string{"127.0.0.1:1"}})
	var startedCount atomic.Int32
	listener := &ShardListener{OnPrepare: func(ctx context.Context, _ int) error {
		startedCount.Add(1)
		for {
			if err := ctx.Err(); err != nil {
				return err
			}
		}
	}}
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	m := &ShardMembership{lease: &lease{client: namespace.client, channel: namespace.channel}, listener: listener, activeCtx: ctx}
	for shard := range 100 {
		m.startPreparation(shard, 1)
	}
	waitUntil(t, "3 preparations", func() bool { return startedCount.Load() >= 3 })
	// Each runnable goroutine runs before this returns.
	runtime.Gosched()
	if count := startedCount.Load(); count > 30 {
		t.Errorf("startedCount=%d, expected at most 30", count)
	}
}

// fillSlots occupies all of slots until the end of the test, as preparations do in a process without a free processor.
func fillSlots(t *testing.T, slots chan struct{}) {
	for range cap(slots) {
		slots <- struct{}{}
	}
	t.Cleanup(func() {
		for range cap(slots) {
			<-slots
		}
	})
}

func TestOnePreparationPerProcessorStartsWithoutPacing(t *testing.T) {
	namespace := connectTo(t, Config{Endpoints: []string{"127.0.0.1:1"}})
	fillSlots(t, namespace.client.schedulerSlots)
	startedShards := make(chan int)
	listener := &ShardListener{OnPrepare: func(ctx context.Context, shard int) error {
		startedShards <- shard
		<-ctx.Done()
		return nil
	}}
	m := &ShardMembership{lease: &lease{client: namespace.client, channel: namespace.channel}, listener: listener, activeCtx: background}
	for shard := range 2 * runtime.GOMAXPROCS(0) {
		p := m.startPreparation(shard, 1)
		checkEqual(t, "the started shard", receiveValue(t, startedShards), shard)
		p.cancel(nil)
	}
}

func TestGrantSkipsAPreparationThatWaitsForItsStart(t *testing.T) {
	shardSet := createName()
	owner := joinPreparingWorker(t, shardSet, ShardOptions{LeaveTimeout: time.Second})
	owner.expectEvents(t, "acquired")
	configureStandby(owner.ShardMembership)
	session, events := openSession(connectToCluster(t)), make(chan string, 10)
	fillSlots(t, session.lease.client.schedulerSlots)
	fillSlots(t, session.lease.client.unpacedSlots)
	joinSet(session, shardSet, 1, &ShardListener{
		OnPrepare:  func(context.Context, int) error { events <- "prepare"; return nil },
		OnAcquired: func(context.Context, int, FencingToken) error { events <- "acquired"; return nil },
	}, ShardOptions{PreparationTimeout: 10 * time.Minute, LeaveTimeout: -1})
	checkNoError(t, owner.Leave(background))
	checkEqual(t, "the first callback", receiveValue(t, events), "acquired")
}
