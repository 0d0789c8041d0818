package io.viewstamp.statemachine.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.SessionSecrets;
import io.viewstamp.statemachine.commands.LogExecutor;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SnapshotHeader;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.work.WorkBudget;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SecretHashTest {
    /** A node of the previous release ignores the hash, so all members must until the level has risen. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.MIN_SUPPORTED, FeatureLevel.EXIT_REPORTS})
    void hashIsStoredFromItsFeatureLevelAndSurvivesASnapshot(int level) {
        ByteString secret = ByteString.copyFromUtf8("secret");
        NamespaceState state = new NamespaceState();
        state.lifecycle = NamespaceInfo.Lifecycle.ACTIVE;
        state.raiseFeatureLevel(level);
        LogEntry.Builder entry = LogEntry.newBuilder();
        entry.getWriteBuilder()
                .getCommandBuilder()
                .getOpenSessionBuilder()
                .setTtlMillis(1000)
                .setSecretHash(ByteString.copyFrom(SessionSecrets.computeHash(secret)));
        new LogExecutor(state).apply(1, entry.build(), new WorkBudget(1000));

        SnapshotHeader.Builder header = SnapshotHeader.newBuilder();
        state.sessions.captureState().accept(header);
        SessionTable restored = new SessionTable();
        restored.restoreState(header.build());

        assertThat(restored.getSession(1, 0).hasSecret(secret)).isEqualTo(level == FeatureLevel.EXIT_REPORTS);
    }
}
