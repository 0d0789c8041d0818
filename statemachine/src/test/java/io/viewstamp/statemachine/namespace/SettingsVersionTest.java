package io.viewstamp.statemachine.namespace;

import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsVersionTest {
    private final TestGroup group = TestGroup.createActive();

    @BeforeEach
    void joinWorkers() {
        for (String worker : List.of("a", "b", "c")) {
            Command.Builder join = Command.newBuilder();
            join.getJoinShardSetBuilder()
                    .setShardSet("loads")
                    .setShardCount(4)
                    .setValue(ByteString.copyFromUtf8(worker))
                    .getSessionBuilder()
                    .setSessionId(group.openSession(60_000));
            group.execute(join);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "drain, drain, true",
        "resume, resume, true",
        "unpin, unpin, true",
        "drain, resume, false",
        "resume, drain, false",
        "pin, unpin, false",
        "unpin, pin, false",
        "pin, pin, false",
        "resize, resize, false",
        "evict, evict, false"
    })
    void commandWithAnOldVersionExecutesOnlyAfterCommandsOfItsCommutingKind(
            String laterAction, String delayedAction, boolean isAccepted) throws IOException {
        group.execute(createCommand(laterAction, "a", 0));
        group.restoreBackup();
        group.swapPrimary();

        FailureCode code = group.call(write(createCommand(delayedAction, "b", 0)))
                .getFailure()
                .getCode();

        assertThat(code).isEqualTo(isAccepted ? FailureCode.forNumber(0) : FailureCode.SETTINGS_CHANGED);
    }

    @Test
    void laterDrainDoesNotLetADelayedDrainUndoAResumption() throws IOException {
        group.execute(createCommand("drain", "a", 0));
        group.execute(createCommand("resume", "a", 1));
        group.execute(createCommand("drain", "b", 2));
        group.restoreBackup();
        group.swapPrimary();

        for (long version : new long[] {-1, 0, 1, 4}) {
            assertThat(group.getFailureCode(createCommand("drain", "a", version)))
                    .isEqualTo(FailureCode.SETTINGS_CHANGED);
        }
        group.execute(createCommand("drain", "a", 2));
    }

    private static Command.Builder createCommand(String action, String worker, long expectedVersion) {
        Command.Builder command = Command.newBuilder().setExpectedSettingsVersion(expectedVersion);
        ManageShardSetRequest.Builder request =
                command.getManageShardSetBuilder().setShardSet("loads");
        switch (action) {
            case "drain" -> request.setDrain(worker);
            case "resume" -> request.setResume(worker);
            case "evict" -> request.setEvict(worker);
            case "unpin" -> request.setUnpin(1);
            case "pin" -> request.getMoveBuilder().setShard(1).setWorker(worker).setPin(true);
            default -> request.setResize(8);
        }
        return command;
    }
}
