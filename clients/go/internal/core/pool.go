// Package core implements the connections, routing and retries of docs/reference/protocol.md.
//
// The mutex of a Pool guards all its nodes, channels and calls. Exported methods take it, and unexported
// ones expect it to be held, unless they say otherwise. No I/O happens under it.
package core

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// never is later than all results of getTime.
const never = time.Duration(math.MaxInt64)

var origin = time.Now()

// getTime returns the time for timeouts and backoffs, which is positive. Grants use package clock instead.
func getTime() time.Duration {
	return time.Since(origin) + time.Hour
}

// computeBackoff returns a jittered delay that doubles with each failure.
func computeBackoff(failureCount int, first, limit time.Duration) time.Duration {
	delay := min(limit, first<<min(failureCount, 20))
	return delay/2 + rand.N(delay/2)
}

// Failure is the error of a call. Unless Code is OUTCOME_UNKNOWN, the call has changed nothing and never will.
type Failure struct {
	Code    wire.FailureCode
	Message string
	// Cause is the context's error after a timeout or a cancellation.
	Cause error
}

func (f *Failure) Error() string {
	return f.Message
}

func newFailure(code wire.FailureCode, format string, arguments ...any) *Failure {
	return &Failure{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

var errClosed = newFailure(wire.FailureCode_UNAVAILABLE, "the client is closed")

// Pool holds the nodes of one client by address, and its channels by namespace.
type Pool struct {
	// RenewalPhase offsets the due times of renewals, in intervals. All sessions of the client share it.
	RenewalPhase float64

	tls        *TLSState
	goroutines sync.WaitGroup

	mutex      sync.Mutex
	clusterID  uint64
	handshakes handshakeBackoff
	isClosed   bool
	endpoints  []*node
	nodes      map[string]*node
	channels   map[string]*Channel
	// The channels that may be able to send, which unlock polls.
	scheduledChannels []*Channel
}

// NewPool returns a pool that connects on demand. tls is nil for plain TCP.
func NewPool(endpoints []string, tls *TLSState) *Pool {
	p := &Pool{
		RenewalPhase: rand.Float64(),
		tls:          tls,
		nodes:        map[string]*node{},
		channels:     map[string]*Channel{},
	}
	for _, index := range rand.Perm(len(endpoints)) {
		if p.nodes[endpoints[index]] == nil {
			p.endpoints = append(p.endpoints, p.getNode(endpoints[index]))
		}
	}
	return p
}

// GetChannel returns the one channel of a namespace.
func (p *Pool) GetChannel(namespace string) *Channel {
	p.mutex.Lock()
	defer p.unlock()
	if p.channels[namespace] == nil {
		p.channels[namespace] = newChannel(p, namespace)
	}
	return p.channels[namespace]
}

// SendToAnyNode sends a repeatable request without a group, and again to the next responsive node after each interval.
// It returns the first response for which isFinal is true, or nil when ctx is done.
func (p *Pool) SendToAnyNode(
	ctx context.Context, request *wire.Request, interval time.Duration, isFinal func(*wire.Response) bool,
) *wire.Response {
	responses := make(chan *wire.Response, 1)
	handler := handlerFunc(func(response *wire.Response) {
		if isFinal(response) && len(responses) == 0 {
			responses <- response
		}
	})
	attempts := map[*node]uint64{}
	defer func() {
		p.mutex.Lock()
		defer p.unlock()
		for n, id := range attempts {
			n.forgetRequest(id)
		}
	}()
	for {
		p.mutex.Lock()
		var next *node
		for _, n := range p.nodes {
			// Request ids grow, so this prefers a node without an attempt.
			if n.isResponsive(getTime()) && (next == nil || attempts[n] < attempts[next]) {
				next = n
			}
		}
		if next != nil {
			next.forgetRequest(attempts[next])
			attempts[next] = next.sendRequest(request, handler)
		}
		p.unlock()
		select {
		case response := <-responses:
			return response
		case <-ctx.Done():
			return nil
		case <-time.After(interval):
		}
	}
}

// Close fails all calls, and waits until the connections are closed.
func (p *Pool) Close() {
	p.mutex.Lock()
	if !p.isClosed {
		p.isClosed = true
		for _, channel := range p.channels {
			channel.close()
		}
		for _, n := range p.nodes {
			n.disconnect()
			if n.renewalNode != nil {
				n.renewalNode.disconnect()
			}
		}
	}
	p.unlock()
	p.goroutines.Wait()
}

// unlock first lets the scheduled channels send, so that a batch of responses causes one pass over each channel.
func (p *Pool) unlock() {
	for count := len(p.scheduledChannels); count > 0; count = len(p.scheduledChannels) {
		channel := p.scheduledChannels[count-1]
		p.scheduledChannels = p.scheduledChannels[:count-1]
		channel.isScheduled = false
		channel.sendCalls()
	}
	p.mutex.Unlock()
}

func (p *Pool) getNode(address string) *node {
	if p.nodes[address] == nil {
		p.nodes[address] = newNode(p, address)
	}
	return p.nodes[address]
}

func (p *Pool) startGoroutine(run func()) {
	p.goroutines.Add(1)
	go func() {
		defer p.goroutines.Done()
		run()
	}()
}
