package io.viewstamp.statemachine.tickets;

import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyAdoptionsTest {
    private TestGroup group = TestGroup.createActive();

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void readOfAWaitingKeyNeedsItsAdoptionAndThatOfTheFirstDoesNot(int waiterCount) {
        KeyValue first = addCandidate();
        KeyValue waiter = addCandidate();
        for (int count = 1; count < waiterCount; count++) {
            addCandidate();
        }

        assertThat(readInAllForms(first)).noneMatch(Response::hasFailure);
        assertThat(readInAllForms(waiter))
                .allMatch(response -> response.getFailure().getUnadoptedKey().equals(waiter.getKey()));

        adoptKey(waiter);
        assertThat(readInAllForms(waiter)).noneMatch(Response::hasFailure);
    }

    @Test
    void adoptionChangesNothingVisibleAndSurvivesACheckpointAndAViewChange() throws IOException {
        addCandidate();
        KeyValue adopted = addCandidate();
        KeyValue abandoned = addCandidate();
        long revision = group.getRevision();

        adoptKey(adopted);
        assertThat(group.getRevision()).isEqualTo(revision);
        group.restoreBackup();
        group.changeView(true, 0);

        assertThat(getKeyValue(adopted.getKey().toStringUtf8())).isEqualTo(adopted);
        assertThat(readInAllForms(abandoned)).allMatch(Response::hasFailure);
        assertThat(tryWithdraw(adopted)).isFalse();
        assertThat(tryWithdraw(abandoned)).isTrue();
    }

    @Test
    void putEndsAnAdoption() {
        KeyValue candidate = addCandidate();
        String key = candidate.getKey().toStringUtf8();
        adoptKey(candidate);

        group.execute(putEphemeral(key, "", candidate.getSessionId()));

        assertThat(tryWithdraw(getKeyValue(key))).isTrue();
    }

    @Test
    void levelOfThePreviousReleaseRecordsNoAdoption() {
        group = TestGroup.createActiveAtLevel(FeatureLevel.RELEASE_TICKETS);
        addCandidate();
        KeyValue waiter = addCandidate();

        assertThat(readInAllForms(waiter)).noneMatch(Response::hasFailure);
        adoptKey(waiter);
        assertThat(tryWithdraw(waiter)).isTrue();
    }

    private KeyValue addCandidate() {
        long sessionId = group.openSession(60_000);
        String key = "lock/" + Long.toHexString(sessionId);
        Command.Builder put = putEphemeral(key, "", sessionId);
        put.getPutBuilder().setIsWithdrawable(true);
        group.execute(executeAll(put));
        return getKeyValue(key);
    }

    private KeyValue getKeyValue(String key) {
        return group.call(read(selectRange(key, ""))).getRange().getKeyValues(0);
    }

    private static TxnRequest.Builder createAdoption(KeyValue candidate) {
        TxnRequest.Builder txn = TxnRequest.newBuilder().setAdoptsKeys(true);
        txn.addComparesBuilder().setKey(candidate.getKey()).setVersion(0);
        return txn;
    }

    private void adoptKey(KeyValue candidate) {
        group.execute(Command.newBuilder().setTxn(createAdoption(candidate)));
    }

    private List<Response> readInAllForms(KeyValue candidate) {
        return List.of(
                group.call(read(selectRange(candidate.getKey().toStringUtf8(), ""))
                        .setReleaseBarrier(ReleaseTickets.INITIAL_BARRIER)),
                group.call(Request.newBuilder().setReadTxn(createAdoption(candidate))));
    }

    private boolean tryWithdraw(KeyValue candidate) {
        Command.Builder withdrawal = executeAll(delete(candidate.getKey().toStringUtf8(), ""));
        withdrawal
                .getTxnBuilder()
                .addComparesBuilder()
                .setKey(candidate.getKey())
                .setModRevision(candidate.getModRevision())
                .setExcludesAdopted(true);
        return group.execute(withdrawal).getTxn().getSucceeded();
    }
}
