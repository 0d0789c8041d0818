package viewstamp

import (
	"encoding/csv"
	"encoding/hex"
	"fmt"
	"os"
	"strconv"
	"testing"

	"viewstamp.io/viewstamp.git/clients/go/internal/wire"
)

func TestShardIndexMatchesThePublishedVectors(t *testing.T) {
	file := must(os.Open("../../../protocol/shard-index-vectors.csv"))
	defer file.Close()
	reader := csv.NewReader(file)
	reader.Comment = '#'
	rows := must(reader.ReadAll())
	checkEqual(t, "the presence of vectors", len(rows) > 0, true)
	for _, row := range rows {
		checkEqual(t, fmt.Sprint(row), GetShardIndex(string(must(hex.DecodeString(row[0]))), must(strconv.Atoi(row[1]))), must(strconv.Atoi(row[2])))
	}
}

func TestTablesAreImmutableAndOmitInterruptedBatches(t *testing.T) {
	observation := &Observation[*ShardOwners]{}
	builder := &ownersBuilder{observation: observation, request: &wire.ObserveShardSetRequest{}}
	applyUpdate := func(isFirst bool, update *wire.ShardOwnersUpdate, shard uint32, token int64) *ShardOwners {
		update.Owners = []*wire.ShardOwnersUpdate_Owner{{Shard: shard, Token: token}}
		builder.applyResponse(&wire.Response{Body: &wire.Response_ObserveShardSet{ObserveShardSet: update}}, isFirst)
		return observation.current
	}
	checkEqual(t, "the table within a batch", applyUpdate(true, &wire.ShardOwnersUpdate{More: true}, 1, 10), nil)
	first := applyUpdate(false, &wire.ShardOwnersUpdate{}, 65535, 11)
	applyUpdate(false, &wire.ShardOwnersUpdate{More: true}, 2, 12)
	resumed := applyUpdate(true, &wire.ShardOwnersUpdate{Resumed: true}, 3, 13)
	checkEqual(t, "the table after a repeated entry", applyUpdate(false, &wire.ShardOwnersUpdate{}, 3, 13), resumed)
	restarted := applyUpdate(true, &wire.ShardOwnersUpdate{}, 3, 13)

	checkEqual(t, "the first owners", fmt.Sprint(first.GetChangedShards(nil)), "[1 65535]")
	checkEqual(t, "the changes of the resumption", fmt.Sprint(resumed.GetChangedShards(first)), "[3]")
	checkEqual(t, "the changes of the restart", fmt.Sprint(restarted.GetChangedShards(resumed)), "[1 65535]")
}
