package viewstamp

import (
	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Future is the result of an operation that has been started. The context of the start limits the operation.
type Future[T any] struct {
	call   *core.Call
	decode func(*wire.Response) T
}

// Done returns a channel that is closed once Wait does not block.
func (f Future[T]) Done() <-chan struct{} {
	return f.call.Done
}

// Wait returns the operation's result.
func (f Future[T]) Wait() (result T, err error) {
	response, failure := f.call.Wait()
	if failure != nil {
		return result, convertFailure(failure)
	}
	return f.decode(response), nil
}

func decodeRevision(response *wire.Response) int64 {
	return response.GetWrite().GetRevision()
}
