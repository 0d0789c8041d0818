package viewstamp

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func TestRenewalsStayWithinTheLimitsOfLoads(t *testing.T) {
	session := &Session{lease: &lease{reference: &wire.SessionRef{SessionId: -1}}, updateReceivers: map[*ShardMembership]struct{}{}}
	for _, shardSet := range []string{"a", "b", strings.Repeat("€", 1000)} {
		membership := &ShardMembership{shardSet: shardSet, holders: map[int]*shardHolder{}}
		for shard := MaxShardCount - 2000; shard < MaxShardCount; shard++ {
			membership.holders[shard] = &shardHolder{membership: membership, shard: shard, ownership: &Leadership{}}
			checkNoError(t, membership.ReportLoad(shard, math.MaxFloat64))
		}
		session.updateReceivers[membership] = struct{}{}
	}
	cursor, totalCount := &loadCursor{session: session}, 0
	for isFirst := true; isFirst || len(cursor.unsent) > 0; isFirst = false {
		request, loadCount := &wire.RenewSessionsRequest{ShardLoads: cursor.takeReports()}, 0
		for _, report := range request.ShardLoads {
			loadCount += len(report.Loads)
			checkEqual(t, "the load", report.Loads[0], math.MaxFloat32)
		}
		if size := proto.Size(request); loadCount == 0 || loadCount > 512 || size > 4000 {
			t.Fatalf("a renewal has %d loads in %d bytes", loadCount, size)
		}
		totalCount += loadCount
	}
	checkEqual(t, "the number of loads in a round", totalCount, 6000)
}

func TestKeyHashingFixesTheShardCount(t *testing.T) {
	membership := joinSet(openSession(connectToCluster(t)), createName(), 4, nil, ShardOptions{KeyHashing: true})
	request := &wire.ManageShardSetRequest{ShardSet: membership.shardSet, Action: &wire.ManageShardSetRequest_Resize{Resize: 8}}
	resize := membership.lease.startCommand(&wire.Command{Body: &wire.Command_ManageShardSet{ManageShardSet: request}})
	checkError(t, getError(resize.waitForResult()), membership.shardSet, ErrFailedPrecondition)
}
