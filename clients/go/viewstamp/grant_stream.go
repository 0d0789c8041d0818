package viewstamp

import (
	"errors"
	"sync/atomic"

	"viewstamp.io/viewstamp.git/clients/go/internal/clock"
	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// maxRefusalCount limits the attempts to open a refused stream of grants, which span one TTL.
const maxRefusalCount = 10

func (s *Session) openGrantStream() {
	s.grantStreamOnce.Do(func() {
		request := &wire.WatchGrantsRequest{Session: s.lease.reference}
		dispatcher := &grantDispatcher{session: s, request: request, failures: make(chan *core.Failure, 1)}
		go dispatcher.keepStreamOpen(dispatcher.startStream())
	})
}

// grantDispatcher passes the updates of a session's stream of grants to its candidacies and memberships.
type grantDispatcher struct {
	session  *Session
	request  *wire.WatchGrantsRequest
	failures chan *core.Failure
	// Since the last response.
	refusalCount atomic.Int32
}

func (d *grantDispatcher) HandleResponse(response *wire.Response, _ bool) bool {
	s, update := d.session, response.GetWatchGrants()
	d.request.ResumeRevision = update.GetResumeRevision()
	d.refusalCount.Store(0)
	s.lease.acceptsResignShards.Store(update.GetAcceptsResignShards())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, grant := range update.GetGrants() {
		if grant.Kind == wire.Grant_ELECTION && s.candidacies[grant.Election] != nil {
			s.candidacies[grant.Election].onGrant(grant.Token)
		}
	}
	for m := range s.updateReceivers {
		m.addUpdate(update)
	}
	return true
}

func (d *grantDispatcher) HandleFailure(failure *core.Failure) {
	select {
	case d.failures <- failure:
	default:
	}
}

func (d *grantDispatcher) startStream() *core.Call {
	l, request := d.session.lease, &wire.Request{Body: &wire.Request_WatchGrants{WatchGrants: d.request}}
	return l.channel.StartStream(l.ctx, request, core.CallOptions{Group: l.group}, d)
}

// keepStreamOpen ends a session that lacks its stream for a TTL, because it would keep grants that it does not know of.
func (d *grantDispatcher) keepStreamOpen(stream *core.Call) {
	l := d.session.lease
	for {
		select {
		case <-l.ctx.Done():
			l.channel.CloseStream(stream)
			return
		case failure := <-d.failures:
			err := convertFailure(failure)
			if errors.Is(err, ErrSessionEnded) || errors.Is(err, ErrNamespaceNotFound) || d.refusalCount.Add(1) > maxRefusalCount {
				d.session.endAfterStreamFailure(failure)
			} else if l.sleepUntil(clock.Now() + l.ttl/maxRefusalCount) {
				stream = d.startStream()
			}
		}
	}
}

func (s *Session) endAfterStreamFailure(failure *core.Failure) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosing && failure.Code == wire.FailureCode_SESSION_NOT_FOUND {
		s.lease.end(closeReason)
	} else {
		s.lease.endAfterFailure(failure.Message, convertFailure(failure))
	}
}
