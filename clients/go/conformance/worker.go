package main

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"

	"viewstamp.io/viewstamp.git/clients/go/viewstamp"
)

// worker reports each callback of a membership as an event, and returns from it when the suite says so.
type worker struct {
	adapter    *adapter
	join       *command
	membership atomic.Pointer[viewstamp.ShardMembership]

	lastCallback atomic.Int64
	// By callback number: a channel for the argument "fail".
	runningCallbacks sync.Map
}

func (a *adapter) startJoin(c *command) completion {
	w := &worker{adapter: a, join: c}
	a.objects.Store(c.ID, w)
	listener := &viewstamp.ShardListener{
		OnAcquired: func(_ context.Context, shard int, token viewstamp.FencingToken) error {
			return w.runCallback(object{"type": "acquired", "shard": shard, "token": token.Token})
		},
		OnReleased: func(shard int, _ viewstamp.FencingToken, reason viewstamp.LossReason) {
			_ = w.runCallback(object{"type": "released", "shard": shard, "reason": reason})
		},
		OnReplaced: func() { a.writeLine(c, "event", object{"type": "replaced"}) },
	}
	options := viewstamp.ShardOptions{
		InstanceID:         c.InstanceID,
		Weight:             c.Weight,
		MaxShards:          c.MaxShards,
		ReleaseTimeout:     convertMillis(c.ReleaseTimeoutMillis),
		PreparationTimeout: convertMillis(c.PreparationTimeoutMillis),
		KeyHashing:         c.KeyHashing,
		NoKeyHashing:       c.NoKeyHashing,
		Zone:               c.Zone,
		Version:            c.Version,
	}
	if c.LeaveTimeoutMillis != nil {
		options.LeaveTimeout = cmp.Or(convertMillis(*c.LeaveTimeoutMillis), -1)
	}
	if c.Prepare {
		listener.OnPrepare = func(_ context.Context, shard int) error {
			return w.runCallback(object{"type": "prepare", "shard": shard})
		}
		listener.OnDiscard = func(shard int) { _ = w.runCallback(object{"type": "discard", "shard": shard}) }
	}
	return func() (object, error) {
		session := getObject[*viewstamp.Session](a, c.Target)
		membership, err := session.JoinShardSet(context.Background(), c.ShardSet, c.ShardCount, c.Worker, listener, options)
		w.membership.Store(membership)
		return nil, err
	}
}

func (w *worker) Close(ctx context.Context) error {
	return w.membership.Load().Leave(ctx)
}

func (w *worker) runCallback(event object) error {
	number, fails := int(w.lastCallback.Add(1)), make(chan bool, 1)
	w.runningCallbacks.Store(number, fails)
	event["callback"] = number
	w.adapter.writeLine(w.join, "event", event)
	if <-fails {
		return fmt.Errorf("the suite fails the callback for %v", event)
	}
	return nil
}

func (w *worker) finishCallback(c *command) error {
	fails, ok := w.runningCallbacks.LoadAndDelete(c.Callback)
	if !ok {
		return fmt.Errorf("callback=%d is not running", c.Callback)
	}
	fails.(chan bool) <- c.Fail
	return nil
}

func (w *worker) reportLoad(c *command) error {
	load, err := strconv.ParseFloat(c.Load, 64)
	if err != nil {
		return err
	}
	return w.membership.Load().ReportLoad(c.Shard, load)
}

func (w *worker) encodeOwnedShards() (object, error) {
	membership, shards := w.membership.Load(), []object{}
	for _, shard := range membership.GetOwnedShards() {
		if ownership := membership.GetOwnership(shard); ownership != nil {
			shards = append(shards, object{"shard": shard, "token": ownership.FencingToken().Token})
		}
	}
	return object{"shards": shards}, nil
}
