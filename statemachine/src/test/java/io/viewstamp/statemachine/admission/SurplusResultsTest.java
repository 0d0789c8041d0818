package io.viewstamp.statemachine.admission;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.registerClient;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.writeNumbered;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.Requests;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The cached results of writes that a member admits beyond its reserve, at each feature level. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevel.INITIAL, 2, 3, 4, FeatureLevel.CURRENT})
class SurplusResultsTest {
    private static final String LONG_KEY = "k".repeat(4096);
    private static final int MAX_GROWTH_BYTES = 64 * 1024;

    private final TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
    private final long[] clientIds;

    SurplusResultsTest(int featureLevel) {
        group.supportedFeatureLevel = featureLevel;
        group.execute(activate(1, 0, 0));
        group.isCallerNode = false;
        group.execute(put(LONG_KEY, "x".repeat(200_000)));
        clientIds = LongStream.generate(() -> group.execute(registerClient()).getClientId())
                .limit(200)
                .toArray();
    }

    /** Uses up the reserve, and returns the size of the state. */
    private long exceedReserve() {
        group.limitMemory(0, 0);
        group.execute(delete("absent", ""));
        group.limitMemory(-1, 0);
        return group.backup.getStateBytes();
    }

    /** Acknowledges no result, and returns the last response. */
    private Response sendWrites(long clientId, int writeCount, Command.Builder command) {
        for (int number = 1; number < writeCount; number++) {
            group.call(writeNumbered(clientId, number, 1, command));
        }
        return group.call(writeNumbered(clientId, writeCount, 1, command).setTimeoutMillis(300_000));
    }

    private static Command.Builder createConflictingRelease() {
        Command.Builder release = executeAll(delete(LONG_KEY, ""));
        release.getTxnBuilder()
                .addComparesBuilder()
                .setKey(Requests.toBytes(LONG_KEY))
                .setModRevision(0);
        release.getTxnBuilder()
                .addFailureBuilder()
                .setRange(selectRange(LONG_KEY, "").setKeysOnly(true));
        return release;
    }

    @Test
    void keyReadsDisplaceTheLargeResultsOfTheLeastRecentClients() throws IOException {
        long stateBytes = exceedReserve();
        Response smallResult = sendWrites(clientIds[0], 1, delete("absent", ""));
        for (int index = 1; index <= 20; index++) {
            sendWrites(clientIds[index], 10, createConflictingRelease());
        }
        group.advanceTime(100);

        assertThat(group.backup.getStateBytes()).isLessThanOrEqualTo(stateBytes + MAX_GROWTH_BYTES);
        group.restoreBackup();
        group.changeView(true, 0);
        // The execution of level 4 displaces results in the order of their clients' activity alone.
        if (group.supportedFeatureLevel != FeatureLevel.MEMORY_ALLOCATIONS) {
            assertThat(sendWrites(clientIds[0], 1, delete("absent", ""))).isEqualTo(smallResult);
        }
        assertThat(sendWrites(clientIds[20], 1, createConflictingRelease()).hasWrite())
                .isTrue();
        assertThat(group.getFailureCode(writeNumbered(clientIds[1], 10, 1, createConflictingRelease())))
                .isEqualTo(FailureCode.CLIENT_EVICTED);
    }

    @Test
    void smallResultsOfManyClientsAreBounded() {
        long stateBytes = exceedReserve();
        for (long clientId : clientIds) {
            sendWrites(clientId, 8, delete("absent", ""));
        }
        group.advanceTime(100);

        assertThat(group.backup.getStateBytes()).isLessThanOrEqualTo(stateBytes + MAX_GROWTH_BYTES);
    }

    @Test
    void removalIsLoggedOnceWhileItIsUncommitted() {
        exceedReserve();
        sendWrites(clientIds[0], 20, createConflictingRelease());
        group.runTicks(200, () -> {});

        assertThat(group.getUncommittedCount())
                .isEqualTo(group.supportedFeatureLevel < FeatureLevel.MEMORY_ALLOCATIONS ? 1 : 0);
    }

    @Test
    void resultFromBeforeTheShortageStaysAlsoAfterAViewChange() {
        Command.Builder deletion = delete(LONG_KEY, "");
        deletion.getDeleteRangeBuilder().setReturnPrevious(true);
        Response firstResult = sendWrites(clientIds[0], 1, deletion);
        exceedReserve();
        sendWrites(clientIds[1], 100, delete("absent", ""));
        group.advanceTime(1000);
        group.changeView(true, 0);
        group.advanceTime(60_000);

        assertThat(sendWrites(clientIds[0], 1, deletion)).isEqualTo(firstResult);
    }
}
