package io.viewstamp.statemachine.serving;

import static io.viewstamp.statemachine.Requests.campaign;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.joinShardSet;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.write;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.RangeResponse;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.commands.KeyRequestValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LimitsTest {
    @Test
    void invalidRequestsFailBeforeTheLog() {
        TestGroup group = TestGroup.createActive();
        long commitNumber = group.commitNumber;
        assertThat(group.getFailureCode(put("k", "v".repeat(Limits.MAX_VALUE_BYTES + 1))))
                .isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(group.getFailureCode(put("k".repeat(Limits.MAX_KEY_BYTES + 1), "")))
                .isEqualTo(FailureCode.LIMIT_EXCEEDED);
        String largestValue = "v".repeat(Limits.MAX_VALUE_BYTES);
        assertThat(group.getFailureCode(executeAll(put("a", largestValue), put("b", largestValue))))
                .isEqualTo(FailureCode.LIMIT_EXCEEDED);
        Command.Builder nested = put("k", "v");
        for (int depth = 0; depth <= KeyRequestValidator.MAX_TXN_DEPTH; depth++) {
            nested = executeAll(nested);
        }
        assertThat(group.getFailureCode(nested)).isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(List.of(
                        write(put("", "v")),
                        write(Command.newBuilder()),
                        write(campaign("", 1)),
                        write(joinShardSet("s", -1, 1)),
                        write(Command.newBuilder()
                                .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(1))),
                        write(executeAll(put("a", "1"), put("a", "2"))),
                        write(executeAll(put("b", "1"), executeAll(delete("a", "c")))),
                        write(executeAll(delete("a", "\0"), put("b", "1"))),
                        writeNumbered(1, Limits.MAX_PENDING_WRITES_PER_CLIENT + 1, 1, put("a", "1")),
                        read(selectRange("a", "").setSortTargetValue(77)),
                        watch("a", "", -1),
                        Request.newBuilder()
                                .setReadTxn(executeAll(put("a", "1")).getTxn()),
                        Request.newBuilder()))
                .allSatisfy(
                        request -> assertThat(group.getFailureCode(request)).isEqualTo(FailureCode.INVALID_ARGUMENT));
        assertThat(group.commitNumber).isEqualTo(commitNumber);
    }

    @Test
    void exclusiveBranchesAndOverlappingDeletionsAreNoDuplicates() {
        Command.Builder command = executeAll(put("a", "1"), delete("b", "d"), delete("c", "e"));
        command.getTxnBuilder().addFailure(command.getTxn().getSuccess(0));
        assertThat(TestGroup.createActive().execute(command).getRevision()).isEqualTo(2);
    }

    @Test
    void fullQuotaBlocksOnlyGrowth() {
        TestGroup group = TestGroup.createActive(NamespaceOptions.DEFAULT, 1000);
        group.execute(put("a", "x".repeat(900)));
        assertThat(group.getFailureCode(executeAll(delete("a", ""), put("b", "x".repeat(2000)))))
                .isEqualTo(FailureCode.QUOTA_EXCEEDED);
        assertThat(group.call(read(selectRange("a", "\0"))).getRange().getKeyValuesList())
                .extracting(KeyValue::getKey)
                .containsExactly(toBytes("a"));
        assertThat(group.getRevision()).isEqualTo(2);
        long sessionId = group.openSession(1000);
        assertThat(group.execute(campaign("e", sessionId)).getLeader().getToken())
                .isEqualTo(3);
        assertThat(group.tryRenew(sessionId)).isTrue();
        assertThat(group.getFailureCode(put("b", "x".repeat(100)))).isEqualTo(FailureCode.QUOTA_EXCEEDED);
        group.execute(delete("a", ""));
        group.execute(put("b", "x".repeat(100)));
    }

    @Test
    void largeListingComesInConsistentBoundedPages() {
        TestGroup group = TestGroup.createActive();
        String value = "v".repeat(100_000);
        for (int index = 100; index < 200; index++) {
            group.execute(put("k" + index, value));
        }
        long revision = group.getRevision();
        List<KeyValue> listed = new ArrayList<>();
        RangeResponse page;
        do {
            String start = listed.isEmpty() ? "k" : listed.getLast().getKey().toStringUtf8() + "\0";
            page = group.call(read(selectRange(start, "l").setRevision(revision)))
                    .getRange();
            assertThat(page.getSerializedSize()).isLessThanOrEqualTo(NamespaceOptions.DEFAULT.maxResponseBytes());
            listed.addAll(page.getKeyValuesList());
            group.execute(executeAll(delete("k" + (200 - listed.size() / 10), ""), put("k2" + listed.size(), "new")));
        } while (page.getMore());
        assertThat(listed).hasSize(100).allMatch(keyValue -> keyValue.getModRevision() <= revision);

        Command.Builder deleteAll = delete("k", "l");
        deleteAll.getDeleteRangeBuilder().setReturnPrevious(true);
        NamespaceInfo before = group.primary.getInfo();
        assertThat(group.getFailureCode(deleteAll)).isEqualTo(FailureCode.LIMIT_EXCEEDED);
        assertThat(group.primary.getInfo()).isEqualTo(before);
    }

    @Test
    void historyIsBoundedByBytesAndAge() throws IOException {
        TestGroup group = TestGroup.createActive(new NamespaceOptions(160_000, 120_000, 10, 10_000, 10_000), 0);
        group.historyLimits = new HistoryLimits(10_000, Long.MAX_VALUE, Long.MAX_VALUE);
        for (int index = 0; index < 1000; index++) {
            group.execute(put("k", "v".repeat(1000)));
        }
        group.isLogFull = true;
        group.advanceTime(100);
        group.isLogFull = false;
        group.advanceTime(100);
        assertThat(group.getRevision() - group.primary.getInfo().getCompactRevision())
                .isBetween(100L, 160L);
        group.advanceTime(4000);
        assertThat(group.getRevision() - group.primary.getInfo().getCompactRevision())
                .as("a new primary keeps the history for resuming watches")
                .isBetween(100L, 160L);
        group.advanceTime(9000);
        assertThat(group.getRevision() - group.primary.getInfo().getCompactRevision())
                .isBetween(5L, 10L);
        group.advanceTime(120_000);
        assertThat(group.primary.getInfo().getCompactRevision()).isEqualTo(group.getRevision());
        group.restoreBackup();
    }
}
