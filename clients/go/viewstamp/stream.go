package viewstamp

import (
	"context"
	"iter"
	"sync"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

var errStreamClosed = newError(wire.FailureCode_UNAVAILABLE, "the stream is closed")

// stream connects the responses of a core stream to its readers. Its mutex also guards the state of its owner,
// and must not be held in a call of package core.
type stream struct {
	channel *core.Channel
	call    *core.Call
	// Runs under mutex, and otherwise as core.StreamHandler.HandleResponse.
	applyResponse func(response *wire.Response, isFirst bool) bool

	mutex sync.RWMutex
	err   error
	// Closed at the next change. nil while no reader waits.
	changed chan struct{}
}

// open returns after the first response.
func (s *stream) open(ctx context.Context, namespace *Namespace, request *wire.Request) error {
	s.channel = namespace.channel
	s.call = s.channel.StartStream(ctx, request, namespace.createOptions(), s)
	_, failure := s.call.Wait()
	return convertFailure(failure)
}

func (s *stream) HandleResponse(response *wire.Response, isFirst bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeReaders()
	return s.applyResponse(response, isFirst)
}

func (s *stream) HandleFailure(failure *core.Failure) {
	s.setError(convertFailure(failure))
}

func (s *stream) close() {
	s.channel.CloseStream(s.call)
	s.setError(errStreamClosed)
}

func (s *stream) setError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.err = err
	s.wakeReaders()
}

func (s *stream) wakeReaders() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitForItem calls takeItem under the mutex until it returns true. The items that precede a failure come before its error.
func (s *stream) waitForItem(ctx context.Context, takeItem func() bool) error {
	for ctx.Err() == nil {
		s.mutex.Lock()
		err := s.err
		if err != error(errStreamClosed) && takeItem() { //nolint:errorlint // Only this instance marks the close.
			s.mutex.Unlock()
			return nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mutex.Unlock()
		if err != nil {
			return err
		}
		waitForSignal(ctx, changed)
	}
	return newError(wire.FailureCode_UNAVAILABLE, "the wait for the stream has ended: %w", ctx.Err())
}

// iterateStream yields the results of next, up to and including its first error.
func iterateStream[T any](ctx context.Context, next func(context.Context) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for {
			if item, err := next(ctx); !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// Observation follows a value across failovers. A slow reader gets only the latest one.
type Observation[T any] struct {
	stream   stream
	current  T
	isUnread bool
}

// Current returns the latest value, which may lag. Once the stream has ended, it returns the reason instead.
func (o *Observation[T]) Current() (value T, err error) {
	o.stream.mutex.RLock()
	defer o.stream.mutex.RUnlock()
	if o.stream.err != nil {
		return value, o.stream.err
	}
	return o.current, nil
}

// Next returns the first value, and then waits for each change, without the client's timeout.
// The end of ctx fails only this call.
func (o *Observation[T]) Next(ctx context.Context) (value T, err error) {
	err = o.stream.waitForItem(ctx, func() bool {
		if !o.isUnread {
			return false
		}
		value, o.isUnread = o.current, false
		return true
	})
	return value, err
}

// All yields the results of [Observation.Next], up to and including its first error.
func (o *Observation[T]) All(ctx context.Context) iter.Seq2[T, error] {
	return iterateStream(ctx, o.Next)
}

// Close ends the observation. Its methods then fail with [ErrUnavailable].
func (o *Observation[T]) Close() {
	o.stream.close()
}
