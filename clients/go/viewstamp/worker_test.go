package viewstamp

import (
	"context"
	"net"
	"testing"
	"time"
)

// startWorker returns the result of RunWorker for one shard.
func startWorker(ctx context.Context, namespace *Namespace, shardSet string, serve func(*OwnedShard) error) <-chan error {
	result := make(chan error, 1)
	go func() {
		result <- namespace.RunWorker(ctx, Worker{ShardSet: shardSet, ShardCount: 1, Name: "a", TTL: 5 * time.Second, Serve: serve})
	}()
	return result
}

func TestWorkerRejoinsAndHandsOver(t *testing.T) {
	namespace, shardSet := connectToCluster(t), createName()
	ctx, cancel := context.WithCancel(background)
	defer cancel()
	grants, lastWrites := make(chan *OwnedShard, 10), make(chan error, 10)
	result := startWorker(ctx, namespace, shardSet, func(shard *OwnedShard) error {
		grants <- shard
		shard.WaitUntilLost(time.Hour)
		lastWrites <- getError(shard.Namespace.Put(background, shardSet, nil))
		return nil
	})

	first := receiveValue(t, grants)
	must(namespace.RevokeSession(background, must(namespace.GetLeader(background, first.Token.Election)).SessionID))
	checkError(t, receiveValue(t, lastWrites), "", ErrFenced)
	second := receiveValue(t, grants)
	checkEqual(t, "the growth of the token", second.Token.Token > first.Token.Token, true)
	checkEqual(t, "IsOwner of the first grant", first.IsOwner(), false)

	cancel()
	checkNoError(t, receiveValue(t, lastWrites))
	checkNoError(t, receiveValue(t, result))
	checkEqual(t, "the owner after the return", must(namespace.GetLeader(background, second.Token.Election)), nil)
}

func TestEarlyReturnOfServeGivesTheShardUp(t *testing.T) {
	namespace := connectToCluster(t)
	grants := make(chan *OwnedShard, 100)
	result := startWorker(background, namespace, createName(), func(shard *OwnedShard) error {
		grants <- shard
		return nil
	})
	first := receiveValue(t, grants)
	receiveValue(t, grants)
	checkEqual(t, "the loss reason", first.LossReason(), Resigned)
	checkNoError(t, namespace.client.Close())
	checkNoError(t, receiveValue(t, result))
}

func TestFailureOfTheFirstJoinEndsTheWorker(t *testing.T) {
	namespace := connectTo(t, Config{Endpoints: []string{createUnusedAddress()}, Timeout: 100 * time.Millisecond})
	checkError(t, receiveValue(t, startWorker(background, namespace, "s", func(*OwnedShard) error { return nil })), "", ErrUnavailable)
}

func createUnusedAddress() string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	return listener.Addr().String()
}
