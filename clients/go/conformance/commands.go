package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

// closer is what the command "close" does to an object.
type closer interface {
	Close(ctx context.Context) error
}

type closerFunc func(ctx context.Context) error

func (f closerFunc) Close(ctx context.Context) error {
	return f(ctx)
}

type connection struct {
	closerFunc
	namespace *viewstamp.Namespace
}

type campaign struct {
	closerFunc
	// Set before the command's result is written.
	leadership atomic.Pointer[viewstamp.Leadership]
}

func convertMillis(millis int) time.Duration {
	return time.Duration(millis) * time.Millisecond
}

func (a *adapter) startCommand(c *command) completion {
	switch c.Op {
	case "connect":
		return func() (object, error) { return nil, a.connect(c) }
	case "close":
		if _, ok := a.objects.Load(c.Target); !ok {
			return func() (object, error) { return nil, fmt.Errorf("target=%d has created no object", c.Target) }
		}
		return func() (object, error) { return nil, getObject[closer](a, c.Target).Close(context.Background()) }
	case "campaign":
		return a.startCampaign(c)
	case "is_leader":
		for c.AfterFile != "" && !fileExists(c.AfterFile) {
			time.Sleep(time.Millisecond)
		}
		isLeader := getObject[*campaign](a, c.Target).leadership.Load().IsLeader()
		return func() (object, error) { return object{"is_leader": isLeader}, nil }
	case "proclaim":
		return func() (object, error) {
			_, err := getObject[*campaign](a, c.Target).leadership.Load().Proclaim(context.Background(), c.getValue())
			return nil, err
		}
	case "join_shard_set":
		return a.startJoin(c)
	case "finish_callback":
		return func() (object, error) { return nil, getObject[*worker](a, c.Target).finishCallback(c) }
	case "leave_after_failure":
		membership := getObject[*worker](a, c.Target).membership.Load()
		return func() (object, error) { return nil, membership.LeaveAfterFailure(context.Background()) }
	case "report_load":
		err := getObject[*worker](a, c.Target).reportLoad(c)
		return func() (object, error) { return nil, err }
	case "get_owned_shards":
		return getObject[*worker](a, c.Target).encodeOwnedShards
	}
	ctx, cancel := context.Background(), func() {}
	if c.TimeoutMillis != 0 {
		ctx, cancel = context.WithTimeout(ctx, convertMillis(c.TimeoutMillis))
	}
	wait := a.startNamespaceCommand(ctx, a.getNamespace(c), c)
	return func() (object, error) {
		defer cancel()
		return wait()
	}
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (a *adapter) connect(c *command) error {
	client, err := viewstamp.Connect(viewstamp.Config{
		Endpoints: c.Endpoints,
		TLS: &viewstamp.TLSFiles{
			CAFile:             c.CAFile,
			CertificateFile:    c.CertificateFile,
			KeyFile:            c.KeyFile,
			RevocationListFile: c.RevocationListFile,
		},
		AccessToken: c.AccessToken,
		Timeout:     convertMillis(c.TimeoutMillis),
		Logger:      slog.New(slog.NewTextHandler(io.Discard, nil)),
	})
	if err == nil {
		a.objects.Store(c.ID, &connection{func(context.Context) error { return client.Close() }, client.GetNamespace(c.Namespace)})
	}
	return err
}

func (a *adapter) getNamespace(c *command) *viewstamp.Namespace {
	namespace := getObject[*connection](a, c.Target).namespace
	if c.Fence != nil {
		namespace = namespace.WithFence(viewstamp.FencingToken(*c.Fence))
	}
	if c.Session != 0 {
		namespace = namespace.WithSession(getObject[*viewstamp.Session](a, c.Session))
	}
	return namespace
}

// encodeResult waits for a future, or for a blocking call.
func encodeResult[T any](wait func() (T, error), encode func(T) object) completion {
	return func() (object, error) {
		result, err := wait()
		if err != nil {
			return nil, err
		}
		return encode(result), nil
	}
}

func (a *adapter) startNamespaceCommand(ctx context.Context, namespace *viewstamp.Namespace, c *command) completion {
	switch c.Op {
	case "get":
		return encodeResult(namespace.GetAsync(ctx, c.Key).Wait, func(entry *viewstamp.Entry) object {
			return object{"entries": encodeOptionalEntry(entry)}
		})
	case "list":
		return func() (object, error) {
			page, err := namespace.List(ctx, c.getRange())
			return object{"revision": page.Revision, "entries": encodeEntries(page.Entries)}, err
		}
	case "put":
		return encodeResult(namespace.PutAsync(ctx, c.Key, c.getValue()).Wait, func(revision int64) object {
			return object{"revision": revision}
		})
	case "compare_and_set":
		return encodeResult(namespace.CompareAndSetAsync(ctx, c.Key, c.getValue(), c.ExpectedRevision).Wait, func(result viewstamp.CASResult) object {
			return object{"succeeded": result.Succeeded, "revision": result.Revision, "current": encodeOptionalEntry(result.Current)}
		})
	case "delete":
		return encodeResult(namespace.DeleteAsync(ctx, c.getRange()).Wait, func(result viewstamp.DeleteResult) object {
			return object{"revision": result.Revision, "deleted_count": result.DeletedCount}
		})
	case "commit":
		return encodeResult(namespace.CommitAsync(ctx, c.getTransaction()).Wait, encodeTransactionResult)
	case "get_leader":
		return encodeResult(func() (*viewstamp.Leader, error) { return namespace.GetLeader(ctx, c.Election) }, encodeLeader)
	case "open_session":
		return func() (object, error) { return a.openSession(ctx, namespace, c) }
	case "watch":
		return forwardEvents(a, c, encodeChange, func() (stream[viewstamp.WatchEvent], error) {
			return namespace.Watch(ctx, c.getRange(), c.StartRevision)
		})
	case "observe_leader":
		return forwardEvents(a, c, encodeLeader, func() (stream[*viewstamp.Leader], error) { return namespace.ObserveLeader(ctx, c.Election) })
	case "observe_shard_set":
		return forwardEvents(a, c, encodeOwners, func() (stream[*viewstamp.ShardOwners], error) { return namespace.ObserveShardSet(ctx, c.ShardSet) })
	default:
		return func() (object, error) { return nil, fmt.Errorf("op=%q is unknown", c.Op) }
	}
}

type stream[T any] interface {
	All(ctx context.Context) iter.Seq2[T, error]
	Close()
}

func forwardEvents[T any](a *adapter, c *command, encode func(T) object, open func() (stream[T], error)) completion {
	return encodeResult(open, func(s stream[T]) object {
		ctx, cancel := context.WithCancel(context.Background())
		a.objects.Store(c.ID, closerFunc(func(context.Context) error {
			cancel()
			s.Close()
			return nil
		}))
		go func() {
			for item, err := range s.All(ctx) {
				if err == nil {
					a.writeLine(c, "event", encode(item))
				} else if ctx.Err() == nil {
					a.writeLine(c, "event", object{"type": "error", "error": encodeError(err)})
				}
			}
		}()
		return nil
	})
}

func (a *adapter) openSession(ctx context.Context, namespace *viewstamp.Namespace, c *command) (object, error) {
	session, err := namespace.OpenSession(ctx, convertMillis(c.TTLMillis))
	if err != nil {
		return nil, err
	}
	a.objects.Store(c.ID, session)
	go func() {
		<-session.Done()
		a.writeLine(c, "event", object{"type": "ended"})
	}()
	return object{"session_id": session.ID()}, nil
}

func (a *adapter) startCampaign(c *command) completion {
	ctx, cancel := context.WithCancel(context.Background())
	returned, state := make(chan struct{}), new(campaign)
	state.closerFunc = func(ctx context.Context) error {
		cancel()
		<-returned
		if leadership := state.leadership.Load(); leadership != nil {
			return leadership.Resign(ctx)
		}
		return nil
	}
	a.objects.Store(c.ID, state)
	return func() (object, error) {
		defer close(returned)
		leadership, err := getObject[*viewstamp.Session](a, c.Target).Campaign(ctx, c.Election, c.getValue())
		if err != nil {
			return nil, err
		}
		state.leadership.Store(leadership)
		context.AfterFunc(leadership.Context(), func() {
			a.writeLine(c, "event", object{"type": "lost", "reason": context.Cause(leadership.Context()).Error()})
		})
		return object{"token": leadership.FencingToken().Token}, nil
	}
}
