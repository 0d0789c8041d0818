package viewstamp

import (
	"context"
	"testing"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/clock"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// createPausedLeadership returns a grant whose deadline has passed while no timer has run.
func createPausedLeadership() *Leadership {
	lease := newLease(nil, nil, nil, &wire.SessionInfo{TtlMillis: time.Hour.Milliseconds()}, clock.Now())
	leadership := newLeadership(lease, lease.period.Load(), FencingToken{"e", 1})
	lease.period.Load().deadline.Store(int64(clock.Now()))
	return leadership
}

func TestEachCheckOfAGrantReadsTheClock(t *testing.T) {
	checkEqual(t, "IsLeader", createPausedLeadership().IsLeader(), false)
	checkEqual(t, "Err", createPausedLeadership().Context().Err(), context.Canceled)
	checkEqual(t, "Done", isClosed(createPausedLeadership().Context().Done()), true)
	checkEqual(t, "LossReason", createPausedLeadership().LossReason(), DeadlinePassed)
}

func TestGrantStaysLostAfterALateRenewal(t *testing.T) {
	leadership := createPausedLeadership()
	leadership.lease.extendDeadline(clock.Now())
	checkEqual(t, "the cause", context.Cause(leadership.Context()), error(DeadlinePassed))
	checkEqual(t, "the validity of later grants", leadership.lease.period.Load().isValid(), true)
}

func TestLossCancelsDerivedContexts(t *testing.T) {
	namespace, election := connectToCluster(t), createName()
	session := openSession(namespace)
	campaignCtx, cancelCampaign := context.WithCancel(background)
	leadership := must(session.Campaign(campaignCtx, election, nil))
	cancelCampaign()
	derived, cancel := context.WithCancel(leadership.Context())
	defer cancel()
	must(namespace.WithFence(leadership.FencingToken()).Put(derived, election, nil))
	checkError(t, getError(session.Campaign(background, election, nil)), election, ErrAlreadyExists)

	must(namespace.RevokeSession(background, session.ID()))
	receiveValue(t, derived.Done())
	checkEqual(t, "the cause", context.Cause(derived), error(SessionEnded))
	receiveValue(t, session.Done())
	checkError(t, session.Err(), "has ended", ErrSessionEnded)
}

func TestWithdrawnCampaignsKeepNoGrant(t *testing.T) {
	namespace, election := connectToCluster(t), createName()
	session := openSession(namespace)
	for index := range 100 {
		ctx, cancel := context.WithTimeout(background, time.Duration(index*index)*time.Microsecond)
		if leadership, err := session.Campaign(ctx, election, nil); err == nil {
			must(leadership.Proclaim(background, []byte("valid")))
			checkNoError(t, leadership.Resign(background))
		} else {
			checkError(t, err, "withdrawn", context.DeadlineExceeded)
		}
		cancel()
	}
	ctx, cancel := context.WithTimeout(background, testTimeout)
	defer cancel()
	must(openSession(namespace).Campaign(ctx, election, nil))
}

func TestCloseEndsWaitingCalls(t *testing.T) {
	election := createName()
	must(openSession(connectToCluster(t)).Campaign(background, election, nil))
	namespace := connectToCluster(t)
	session, observation := openSession(namespace), must(namespace.ObserveLeader(background, election))
	must(observation.Next(background))
	time.AfterFunc(50*time.Millisecond, func() { namespace.client.Close() })
	checkError(t, getError(session.Campaign(background, election, nil)), "closed", ErrSessionEnded)
	checkError(t, getError(observation.Next(background)), "closed", ErrUnavailable)
	checkError(t, getError(observation.Current()), "closed", ErrUnavailable)
}
