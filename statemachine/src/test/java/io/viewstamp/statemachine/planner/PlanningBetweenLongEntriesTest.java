package io.viewstamp.statemachine.planner;

import static io.viewstamp.statemachine.Requests.closeSession;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestFleet;
import io.viewstamp.statemachine.TestGroup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanningBetweenLongEntriesTest {
    private static final int KEY_COUNT = 20 * NamespaceOptions.DEFAULT.recordsPerStep();
    private static final int PIPELINE_DEPTH = 4;
    private static final int MAX_TRANSACTION_COUNT = 40;

    private final TestFleet fleet = new TestFleet(100);
    private final TestGroup group = fleet.group;
    private final List<TestCaller> transactions = new ArrayList<>();

    private void sendRangeComparison() {
        Command.Builder command = Requests.executeAll(put("result", ""));
        command.getTxnBuilder()
                .addCompares(Compare.newBuilder()
                        .setKey(toBytes("k"))
                        .setRangeEnd(toBytes("l"))
                        .setOperator(Compare.Operator.GREATER)
                        .setVersion(0));
        transactions.add(group.send(write(command)));
    }

    @Test
    void ownerlessShardsWaitOnlyForTheLongEntriesInFrontOfThem() {
        for (int index = 0; index < KEY_COUNT; index++) {
            group.execute(put("k" + index, ""));
        }
        List<TestFleet.Member> workers = fleet.start(2);
        TestFleet.Member survivor = workers.getLast();
        workers.getFirst().crash();
        sendRangeComparison();
        group.send(write(closeSession(workers.getFirst().sessionId)));
        group.onYield = () -> {
            long pendingCount = transactions.stream()
                    .filter(caller -> caller.responses.isEmpty())
                    .count();
            if (pendingCount < PIPELINE_DEPTH
                    && transactions.size() < MAX_TRANSACTION_COUNT
                    && survivor.grants.size() < fleet.shardCount) {
                sendRangeComparison();
                group.applyEntries();
            }
        };

        group.runUntilIdle();

        assertThat(survivor.getShards()).hasSize(fleet.shardCount);
        assertThat(transactions.size()).isBetween(PIPELINE_DEPTH, 3 * PIPELINE_DEPTH);
    }
}
