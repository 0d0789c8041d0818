package viewstamp

import (
	"context"
	"iter"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

const (
	maxBacklogBytes = 4 << 20
	// eventOverheadBytes estimates the memory of a queued event beyond its key and value.
	eventOverheadBytes = 128
)

// WatchEvent is a put or a deletion. The entry of a deletion has only Key and, as the deletion's revision, ModRevision.
type WatchEvent struct {
	Deleted bool
	Entry   Entry
}

func (e *WatchEvent) estimateBytes() int {
	return len(e.Entry.Key) + len(e.Entry.Value) + eventOverheadBytes
}

// Watch delivers every change of a range once and in order, also across failovers.
//
// While 4 MiB of events wait for the reader, the watch is suspended. It fails with [ErrCompacted]
// if its position has left the namespace's history by the time it resumes.
type Watch struct {
	stream stream
	// Always holds the position at which to resume.
	request      *wire.WatchRequest
	events       []WatchEvent
	backlogBytes int
	isSuspended  bool
}

// Watch returns an established watch of keys from startRevision or, with 0, from the next revision.
func (n *Namespace) Watch(ctx context.Context, keys KeyRange, startRevision int64) (*Watch, error) {
	w := &Watch{request: &wire.WatchRequest{
		Key:             []byte(keys.start),
		RangeEnd:        []byte(keys.end),
		StartRevision:   startRevision,
		AcceptFragments: true,
	}}
	w.stream.applyResponse = w.applyResponse
	if err := w.stream.open(ctx, n, &wire.Request{Body: &wire.Request_Watch{Watch: w.request}}); err != nil {
		return nil, err
	}
	return w, nil
}

// Next waits for the next event, without the client's timeout. The end of ctx fails only this call.
func (w *Watch) Next(ctx context.Context) (event WatchEvent, err error) {
	resumes := false
	err = w.stream.waitForItem(ctx, func() bool {
		if len(w.events) == 0 {
			return false
		}
		event, w.events[0] = w.events[0], WatchEvent{}
		w.events = w.events[1:]
		w.backlogBytes -= event.estimateBytes()
		if w.isSuspended && w.backlogBytes < maxBacklogBytes/4 {
			w.isSuspended, resumes = false, true
		}
		return true
	})
	if resumes {
		w.stream.channel.ResumeStream(w.stream.call)
	}
	return event, err
}

// All yields the results of [Watch.Next], up to and including its first error.
func (w *Watch) All(ctx context.Context) iter.Seq2[WatchEvent, error] {
	return iterateStream(ctx, w.Next)
}

// Close ends the watch. Next then fails with [ErrUnavailable].
func (w *Watch) Close() {
	w.stream.close()
}

func (w *Watch) applyResponse(response *wire.Response, _ bool) bool {
	update, request := response.GetWatch(), w.request
	revision, changeIndex := update.GetCompleteRevision()+1, update.GetNextChangeIndex()
	if revision > request.StartRevision || (revision == request.StartRevision && changeIndex > request.StartChangeIndex) {
		request.StartRevision, request.StartChangeIndex = revision, changeIndex
	}
	for _, message := range update.GetEvents() {
		event := WatchEvent{message.Deleted, decodeEntry(message.KeyValue)}
		w.events = append(w.events, event)
		w.backlogBytes += event.estimateBytes()
	}
	w.isSuspended = w.backlogBytes > maxBacklogBytes
	return !w.isSuspended
}
