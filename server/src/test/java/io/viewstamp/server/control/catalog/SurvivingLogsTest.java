package io.viewstamp.server.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.server.control.rpc.ControlProto.DigestLogReply;
import io.viewstamp.server.control.rpc.ControlProto.ReplicaState;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SurvivingLogsTest {
    /** A position is epoch, view, last normal view, op-number and commit number. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a learner of a later view over a deposed primary, 0 1 0 20 20, 0 0 0 100 10",
        "a member that fetched a later view's commits over a deposed primary, 0 4 1 20 20, 0 4 3 100 10",
        "a backup with a lagging commit number over a learner of its view, 0 1 1 22 18, 0 1 0 20 20",
        "a backup with a lagging commit number over its restarted primary, 0 3 3 22 18, 0 4 3 21 20",
        "a later view over a longer log, 0 2 2 11 10, 0 1 1 100 10",
        "the previous epoch over a member that lacks the start of its epoch, 0 0 0 21 20, 1 0 0 15 15",
        "a later epoch over a deposed primary, 1 0 0 20 20, 0 3 3 100 10"
    })
    void prefersTheLogWithEveryCommittedEntry(String description, String expectedPosition, String otherPosition) {
        assertThat(SurvivingLogs.rankNodes(
                        Map.of("expected", parsePosition(expectedPosition), "other", parsePosition(otherPosition))))
                .as(description)
                .startsWith("expected");
    }

    /** The restart of the primary has raised the backup's view, so positions prove nothing. A checkpoint leaves an empty digest. */
    @ParameterizedTest
    @CsvSource({"a, a, primary, 0", "a, b, backup, 0", "a, '', backup, 1"})
    void reportsALongerLogThatCannotBeCompared(
            String primaryDigest, String backupDigest, String expectedNode, int uncomparedCount) {
        SurvivingLogs.Ranking ranking = SurvivingLogs.rankNodes(
                        (node, _) -> CompletableFuture.completedFuture(DigestLogReply.newBuilder()
                                .setDigest(
                                        ByteString.copyFromUtf8(node.equals("primary") ? primaryDigest : backupDigest))
                                .build()),
                        Map.of("primary", parsePosition("0 1 0 22 10"), "backup", parsePosition("0 1 0 16 16")))
                .join();

        assertThat(ranking.nodes()).startsWith(expectedNode);
        assertThat(ranking.uncomparedNodes()).hasSize(uncomparedCount);
    }

    @Test
    void omitsEmptyLogs() {
        assertThat(SurvivingLogs.rankNodes(Map.of("wiped", parsePosition("2 5 0 0 0"))))
                .isEmpty();
    }

    private static ReplicaState parsePosition(String position) {
        long[] numbers =
                Arrays.stream(position.split(" ")).mapToLong(Long::parseLong).toArray();
        return ReplicaState.newBuilder()
                .setEpoch(numbers[0])
                .setView(numbers[1])
                .setLastNormalView(numbers[2])
                .setOpNumber(numbers[3])
                .setCommitNumber(numbers[4])
                .build();
    }
}
