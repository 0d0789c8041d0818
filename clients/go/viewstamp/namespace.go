package viewstamp

import (
	"context"

	"viewstamp.io/viewstamp.git/clients/go/internal/core"
	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

// Namespace is a view of one namespace.
//
// Reads are linearizable. The writes of one client take effect at most once each, in the order of their start.
// A method whose name ends with Async returns without waiting, and keeps no reference to its arguments.
type Namespace struct {
	client   *Client
	channel  *core.Channel
	fence    *wire.Fence
	session  *Session
	revision int64
}

// Name returns the namespace's name.
func (n *Namespace) Name() string {
	return n.channel.Namespace
}

// WithFence returns a view whose writes fail with [ErrFenced] unless token is that of the current grant.
func (n *Namespace) WithFence(token FencingToken) *Namespace {
	view := *n
	view.fence = token.encode()
	return &view
}

// WithSession returns a view whose puts create ephemeral keys, which are deleted with session.
// The session must have been opened by this client in this namespace.
func (n *Namespace) WithSession(session *Session) *Namespace {
	view := *n
	view.session = session
	return &view
}

// AtRevision returns a view whose Get, GetRange and List read a past revision.
func (n *Namespace) AtRevision(revision int64) *Namespace {
	view := *n
	view.revision = revision
	return &view
}

// Get returns the entry of key, or nil if it is absent.
func (n *Namespace) Get(ctx context.Context, key string) (*Entry, error) {
	return n.GetAsync(ctx, key).Wait()
}

// GetAsync starts a [Namespace.Get]. It is not ordered with the client's pending writes.
func (n *Namespace) GetAsync(ctx context.Context, key string) Future[*Entry] {
	return Future[*Entry]{n.startRange(ctx, Key(key), 0, n.createOptions()), func(response *wire.Response) *Entry {
		return decodeFirstEntry(response.GetRange())
	}}
}

// GetRange returns one page of about 2 MiB at most. A limit other than 0 also limits the number of its entries.
func (n *Namespace) GetRange(ctx context.Context, keys KeyRange, limit int) (Page, error) {
	return Future[Page]{n.startRange(ctx, keys, limit, n.createOptions()), n.decodePage}.Wait()
}

// List returns all entries of keys, at one revision. The client's timeout applies to each page.
func (n *Namespace) List(ctx context.Context, keys KeyRange) (Page, error) {
	options := n.createOptions()
	call := n.startRange(ctx, keys, 0, options)
	page, err := Future[Page]{call, n.decodePage}.Wait()
	// The revision of the first page has no meaning in a successor of its group.
	view := n.AtRevision(page.Revision)
	options.Group = call.Group
	for page.HasMore {
		keys.start = page.Entries[len(page.Entries)-1].Key + "\x00"
		next, err := Future[Page]{view.startRange(ctx, keys, 0, options), view.decodePage}.Wait()
		if err != nil {
			return Page{}, err
		}
		page.Entries, page.HasMore = append(page.Entries, next.Entries...), next.HasMore
	}
	return page, err
}

// Put writes key, and returns the revision of the write.
func (n *Namespace) Put(ctx context.Context, key string, value []byte) (int64, error) {
	return n.PutAsync(ctx, key, value).Wait()
}

// PutAsync starts a [Namespace.Put].
func (n *Namespace) PutAsync(ctx context.Context, key string, value []byte) Future[int64] {
	put := &wire.PutRequest{Key: []byte(key), Value: value, SessionId: n.getSessionID()}
	return Future[int64]{n.startWrite(ctx, &wire.Command{Body: &wire.Command_Put{Put: put}}), decodeRevision}
}

// CompareAndSet writes key if its ModRevision is expectedRevision, which is 0 for an absent key. A mismatch is no error.
func (n *Namespace) CompareAndSet(ctx context.Context, key string, value []byte, expectedRevision int64) (CASResult, error) {
	return n.CompareAndSetAsync(ctx, key, value, expectedRevision).Wait()
}

// CompareAndSetAsync starts a [Namespace.CompareAndSet].
func (n *Namespace) CompareAndSetAsync(ctx context.Context, key string, value []byte, expectedRevision int64) Future[CASResult] {
	commit := n.CommitAsync(ctx, Transaction{
		If:   []Condition{ModRevisionEquals(key, expectedRevision)},
		Then: []Operation{OpPut(key, value)},
		Else: []Operation{OpGet(Key(key))},
	})
	return Future[CASResult]{commit.call, func(response *wire.Response) CASResult {
		txn := response.GetWrite().GetTxn()
		return CASResult{txn.Succeeded, decodeRevision(response), decodeFirstEntry(txn.Results[0].GetRange())}
	}}
}

// Delete deletes keys.
func (n *Namespace) Delete(ctx context.Context, keys KeyRange) (DeleteResult, error) {
	return n.DeleteAsync(ctx, keys).Wait()
}

// DeleteAsync starts a [Namespace.Delete].
func (n *Namespace) DeleteAsync(ctx context.Context, keys KeyRange) Future[DeleteResult] {
	call := n.startWrite(ctx, &wire.Command{Body: &wire.Command_DeleteRange{DeleteRange: keys.encodeDeletion()}})
	return Future[DeleteResult]{call, func(response *wire.Response) DeleteResult {
		return DeleteResult{response.GetWrite().GetDeleteRange().GetDeletedCount(), decodeRevision(response)}
	}}
}

// Commit runs a transaction. A condition that does not hold is no error.
func (n *Namespace) Commit(ctx context.Context, transaction Transaction) (TransactionResult, error) {
	return n.CommitAsync(ctx, transaction).Wait()
}

// CommitAsync starts a [Namespace.Commit]. A transaction that only reads, and has no fence, is a read.
func (n *Namespace) CommitAsync(ctx context.Context, transaction Transaction) Future[TransactionResult] {
	txn := transaction.encode(n.getSessionID())
	var call *core.Call
	if n.fence == nil && transaction.isReadOnly() {
		call = n.channel.StartRead(ctx, &wire.Request{Body: &wire.Request_ReadTxn{ReadTxn: txn}}, n.createOptions())
	} else {
		call = n.startWrite(ctx, &wire.Command{Body: &wire.Command_Txn{Txn: txn}})
	}
	return Future[TransactionResult]{call, decodeTransactionResult}
}

// RevokeSession ends any client's session, and returns the revision. The successors of its grants wait for the rest of its TTL.
func (n *Namespace) RevokeSession(ctx context.Context, sessionID int64) (int64, error) {
	command := &wire.Command{Body: &wire.Command_RevokeSession{RevokeSession: &wire.SessionRef{SessionId: sessionID}}}
	return Future[int64]{n.startWrite(ctx, command), decodeRevision}.Wait()
}

func (n *Namespace) getSessionID() int64 {
	if n.session == nil {
		return 0
	}
	return n.session.ID()
}

func (n *Namespace) createOptions() core.CallOptions {
	return core.CallOptions{Timeout: n.client.timeout}
}

func (n *Namespace) startRange(ctx context.Context, keys KeyRange, limit int, options core.CallOptions) *core.Call {
	request := keys.encodeRead()
	request.Limit, request.Revision = int64(limit), n.revision
	return n.channel.StartRead(ctx, &wire.Request{Body: &wire.Request_Range{Range: request}}, options)
}

func (n *Namespace) decodePage(response *wire.Response) Page {
	page := Page{decodeEntries(response.GetRange()), n.revision, response.GetRange().GetMore()}
	if page.Revision == 0 {
		page.Revision = response.GetRange().GetRevision()
	}
	return page
}

func (n *Namespace) startWrite(ctx context.Context, command *wire.Command) *core.Call {
	options := n.createOptions()
	if n.session != nil {
		// The same id can name another session in another group.
		if n.session.lease.channel != n.channel {
			return core.NewFailedCall(wire.FailureCode_INVALID_ARGUMENT,
				"session %d was not opened by this client in namespace %q", n.session.ID(), n.Name())
		}
		options.Group = n.session.lease.group
	}
	command.Fence = n.fence
	return n.channel.StartWrite(ctx, command, options)
}
