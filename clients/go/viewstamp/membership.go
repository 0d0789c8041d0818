package viewstamp

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// ShardMembership is a worker in a shard set, from its join to its confirmed leave.
type ShardMembership struct {
	lease        *lease
	shardSet     string
	workerName   string
	listener     *ShardListener
	options      ShardOptions
	reporter     preparationReporter
	resignations *resignationQueue
	// When an OnPrepare has last succeeded, or nil.
	lastPreparedTime atomic.Pointer[time.Time]

	// Closed at the join's result, with joinError.
	joined    chan struct{}
	joinError error
	// Done once the leave has started, or the session has ended.
	activeCtx    context.Context
	cancelActive context.CancelFunc
	// Counts the shards whose callbacks are neither finished nor overdue. It grows only before the leave.
	running sync.WaitGroup
	// Closed once the leave has started and running is 0, here and in the session's earlier memberships of the set.
	stopped            chan struct{}
	predecessorStopped <-chan struct{}
	// Closed once the cluster has confirmed the leave, or the session has ended.
	left chan struct{}
	// Tokens up to this revision belong to earlier memberships of the session.
	tokenFloor int64
	hasFailed  atomic.Bool

	// The stream of grants takes updateMutex under the mutex of package core, so no call of that package may hold it.
	updateMutex sync.Mutex
	updates     []*wire.GrantsUpdate
	hasUpdates  chan struct{}

	mutex        sync.RWMutex
	holders      map[int]*shardHolder
	isLeaving    bool
	isReplaced   bool
	leaveStart   *sessionCommand
	overdueCount int
}

// JoinShardSet joins a set as the worker workerName, and creates the set if it does not exist.
// Callbacks may precede the return. After an error, the client leaves the set again.
func (s *Session) JoinShardSet(
	ctx context.Context, shardSet string, shardCount int, workerName string, listener *ShardListener, options ShardOptions,
) (*ShardMembership, error) {
	listener = cmp.Or(listener, &ShardListener{})
	options.applyDefaults(listener.OnPrepare != nil)
	if err := cmp.Or(checkRange("shardCount", shardCount, 1, MaxShardCount), options.check()); err != nil {
		return nil, err
	}
	m := &ShardMembership{
		lease:        s.lease,
		shardSet:     shardSet,
		workerName:   workerName,
		listener:     listener,
		options:      options,
		resignations: newResignationQueue(s.lease, shardSet),
		joined:       make(chan struct{}),
		stopped:      make(chan struct{}),
		left:         make(chan struct{}),
		hasUpdates:   make(chan struct{}, 1),
		holders:      map[int]*shardHolder{},
	}
	request := options.encode()
	request.ShardSet, request.ShardCount, request.Session = shardSet, uint32(shardCount), s.lease.reference
	request.Value, request.Prepares = []byte(workerName), listener.OnPrepare != nil
	if err := s.startMembership(m, request); err != nil {
		return nil, err
	}
	err := s.lease.waitForConfirmation(ctx, m.joined, fmt.Sprintf("the join of shard set %q", shardSet))
	if err == nil {
		err = m.joinError
	}
	if err != nil {
		m.startLeave(Resigned, 0)
		return nil, err
	}
	return m, nil
}

func (s *Session) startMembership(m *ShardMembership, request *wire.JoinShardSetRequest) error {
	s.openGrantStream()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.checkOpen(); err != nil {
		return err
	}
	predecessor := s.memberships[m.shardSet]
	if predecessor != nil {
		if predecessor.activeCtx.Err() == nil {
			return newError(wire.FailureCode_ALREADY_EXISTS, "session %d is already a member of shard set %q", s.ID(), m.shardSet)
		}
		m.predecessorStopped = predecessor.stopped
	}
	m.activeCtx, m.cancelActive = context.WithCancel(s.lease.ctx)
	s.memberships[m.shardSet] = m
	s.updateReceivers[m] = struct{}{}
	go func() {
		if predecessor != nil {
			<-predecessor.left
		}
		s.mutex.Lock()
		m.tokenFloor = s.lastLeaveRevision
		s.mutex.Unlock()
		leaveRevision := m.run(request)
		s.mutex.Lock()
		s.lastLeaveRevision = max(s.lastLeaveRevision, leaveRevision)
		delete(s.updateReceivers, m)
		if s.memberships[m.shardSet] == m {
			delete(s.memberships, m.shardSet)
		}
		s.mutex.Unlock()
		close(m.left)
		if m.IsReplaced() && m.listener.OnReplaced != nil {
			m.listener.OnReplaced()
		}
	}()
	return nil
}

// GetOwnership returns the grant of shard if it is valid now and its OnAcquired has started, and otherwise nil.
func (m *ShardMembership) GetOwnership(shard int) *Leadership {
	holder := m.getHolder(shard)
	if holder == nil || !holder.isOwner() {
		return nil
	}
	return holder.ownership
}

// IsOwner reports whether GetOwnership returns a grant. Check it before each step of work.
func (m *ShardMembership) IsOwner(shard int) bool {
	return m.GetOwnership(shard) != nil
}

// GetOwnedShards returns the shards for which IsOwner is true, in ascending order.
func (m *ShardMembership) GetOwnedShards() []int {
	var shards []int
	m.mutex.RLock()
	for shard, holder := range m.holders {
		if holder.isOwner() {
			shards = append(shards, shard)
		}
	}
	m.mutex.RUnlock()
	slices.Sort(shards)
	return shards
}

// IsReplaced reports whether a later process has taken over the instance id. This process should then exit.
func (m *ShardMembership) IsReplaced() bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.isReplaced
}

// Done returns a channel that is closed once the worker has left the set: after Leave, a replacement or the end of the session.
func (m *ShardMembership) Done() <-chan struct{} {
	return m.left
}

// Leave releases all shards, each of which moves when its callbacks have returned, and leaves the set.
// With a LeaveTimeout, each shard is first served until its successor has prepared it.
// The client's timeout starts after the callbacks. After an error the leave continues.
func (m *ShardMembership) Leave(ctx context.Context) error {
	m.startLeave(Resigned, m.options.LeaveTimeout)
	return m.waitUntilLeft(ctx)
}

// LeaveAfterFailure is a [ShardMembership.Leave] that waits for no successor, and reports that the application has failed.
// A set without other workers then stays listed with unowned shards, and a crash loop does not extend RejoinTimeout.
func (m *ShardMembership) LeaveAfterFailure(ctx context.Context) error {
	m.hasFailed.Store(true)
	m.startLeave(Resigned, 0)
	return m.waitUntilLeft(ctx)
}

func (m *ShardMembership) waitUntilLeft(ctx context.Context) error {
	waitForSignal(ctx, m.stopped)
	return m.lease.confirmRelease(ctx, m.left, fmt.Sprintf("the leave of shard set %q", m.shardSet))
}

func (m *ShardMembership) getHolder(shard int) *shardHolder {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.holders[shard]
}

func (m *ShardMembership) addUpdate(update *wire.GrantsUpdate) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	m.updates = append(m.updates, update)
	notify(m.hasUpdates)
}

func (m *ShardMembership) takeUpdates() []*wire.GrantsUpdate {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	updates := m.updates
	m.updates = nil
	return updates
}

// run returns the revision of the leave, or 0.
func (m *ShardMembership) run(request *wire.JoinShardSetRequest) int64 {
	info, err := m.executeJoin(request)
	if info == nil {
		if hasCode(err, wire.FailureCode_INSTANCE_REPLACED) {
			m.startLeave(ReleaseRequested, 0)
		} else {
			m.joinError = err
			m.startLeave(Resigned, 0)
		}
		close(m.joined)
		return 0
	}
	close(m.joined)
	newGrantReceiver(m, info.MemberId).receiveUntilStopped()
	// A repetition of the leave's start must not follow the leave, where it could end a later membership.
	if m.leaveStart != nil {
		m.leaveStart.waitForRelease()
	}
	command := &wire.Command{Body: &wire.Command_LeaveShardSet{LeaveShardSet: m.createLeaveRequest()}}
	return m.lease.startCommand(command).waitForRelease()
}

func (m *ShardMembership) executeJoin(request *wire.JoinShardSetRequest) (*wire.ShardMembershipInfo, error) {
	if m.activeCtx.Err() != nil {
		return nil, cmp.Or(context.Cause(m.lease.ctx), m.lease.createEndedError(closeReason))
	}
	if request.InstanceId != "" {
		return m.lease.client.getProcessRecord(request.InstanceId, m.lease).executeJoin(m.activeCtx, m.lease, request)
	}
	return sendJoin(m.lease, request)
}

func sendJoin(lease *lease, request *wire.JoinShardSetRequest) (*wire.ShardMembershipInfo, error) {
	result, err := lease.startCommand(&wire.Command{Body: &wire.Command_JoinShardSet{JoinShardSet: request}}).waitForResult()
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.GetMembership(), &wire.ShardMembershipInfo{}), nil
}

func (m *ShardMembership) createLeaveRequest() *wire.LeaveShardSetRequest {
	return &wire.LeaveShardSetRequest{ShardSet: m.shardSet, Session: m.lease.reference, Failed: m.hasFailed.Load()}
}

// startLeave ends all preparations. After leaveTimeout it cancels the grants that the set has not asked for, with reason,
// which is ReleaseRequested after a replacement. A later call can only end that wait, with a leaveTimeout of 0.
func (m *ShardMembership) startLeave(reason LossReason, leaveTimeout time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isLeaving {
		if leaveTimeout == 0 {
			m.cancelGrants(reason)
		}
		return
	}
	m.isLeaving, m.isReplaced = true, reason == ReleaseRequested
	m.cancelActive()
	// A close of the session can overtake the leave, so a failure is always reported here too.
	if (len(m.holders) > 0 || m.hasFailed.Load()) && !m.isReplaced {
		// This precedes the resignations, so that no shard returns to this member.
		command := m.lease.startCommand(&wire.Command{Body: &wire.Command_StartLeavingShardSet{StartLeavingShardSet: m.createLeaveRequest()}})
		m.leaveStart = &command
	}
	m.resignations.sendAllDeferred(true)
	// No holder starts from here on.
	if leaveTimeout <= 0 {
		m.cancelGrants(reason)
	}
	go func() {
		if leaveTimeout > 0 {
			defer time.AfterFunc(leaveTimeout, func() { m.startLeave(reason, 0) }).Stop()
		}
		if m.predecessorStopped != nil {
			<-m.predecessorStopped
		}
		m.running.Wait()
		close(m.stopped)
	}()
}

// cancelGrants needs the mutex.
func (m *ShardMembership) cancelGrants(reason LossReason) {
	for _, holder := range m.holders {
		holder.ownership.lose(reason)
	}
}
