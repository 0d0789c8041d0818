package io.viewstamp.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.serving.NamespaceService;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A primary and a backup on one log, with three open sessions, and limits that short inputs reach. */
final class FuzzedNamespace implements ServiceContext, Caller {
    private static final NamespaceOptions OPTIONS = new NamespaceOptions(2_000, 3_000, 3, 2_000, 300);
    private static final long QUOTA_BYTES = 8_000;

    private final RandomGenerator ticketRandom = new SplittableRandom(1);
    private final ArrayDeque<byte[]> uncommitted = new ArrayDeque<>();
    private final ArrayDeque<Runnable> confirmations = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private NamespaceService primary = NamespaceService.create(this, OPTIONS);
    private NamespaceService backup = NamespaceService.create(this, OPTIONS);
    private long commitNumber;
    private long nowNanos;
    private boolean node = true;
    private boolean writable = true;
    private boolean logFull;
    private int supportedFeatureLevel;

    FuzzedNamespace(FuzzInput input) {
        supportedFeatureLevel = input.readIndex(4) == 1 ? FeatureLevel.INITIAL : FeatureLevel.CURRENT;
        primary.startServing();
        submitCommand(Command.newBuilder()
                .setActivate(ActivateRequest.newBuilder().setStartRevision(1).setQuotaBytes(QUOTA_BYTES)));
        for (int count = 1; count <= 3; count++) {
            submitCommand(Command.newBuilder()
                    .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(2_000L * count)));
        }
        commitEntries();
        assertThat(primary.getInfo().getSessionCount()).isEqualTo(3);
        node = false;
    }

    /** Runs one request, or one event of the replica or the connection. */
    void runStep(FuzzInput input) throws IOException {
        switch (input.readIndex(32)) {
            case 0 -> runConfirmations();
            case 1 -> commitEntries();
            case 2 -> advanceTime(input.readIndex(32));
            case 3 -> changeView(input.readBoolean());
            case 4 -> replaceBackupWithSnapshot();
            case 5 -> primary.onCallerClosed(this);
            case 6 -> {
                writable = input.readBoolean();
                logFull = input.readIndex(4) == 1;
                if (writable) {
                    primary.onCallerWritable(this);
                }
            }
            case 7, 8, 9, 10 ->
                primary.handle(input.readMessage(Request.newBuilder()).build(), this);
            case 11 ->
                primary.handle(
                        Request.newBuilder()
                                .setWrite(input.readMessage(Write.newBuilder()))
                                .build(),
                        this);
            case 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30 -> submitCommand(ShardCommandReader.readCommand(input));
            case 31 -> supportedFeatureLevel = FeatureLevel.CURRENT;
            default -> {
                Command.Builder command = input.readMessage(Command.newBuilder());
                submitCommand(input.readIndex(8) == 1 ? command : command.clearFence());
            }
        }
    }

    private void submitCommand(Command.Builder command) {
        primary.handle(
                Request.newBuilder()
                        .setWrite(Write.newBuilder().setCommand(command))
                        .build(),
                this);
    }

    private void runConfirmations() {
        while (!confirmations.isEmpty()) {
            confirmations.remove().run();
        }
    }

    private void commitEntries() {
        while (!uncommitted.isEmpty()) {
            byte[] command = uncommitted.remove();
            primary.apply(++commitNumber, command);
            backup.apply(commitNumber, command);
        }
    }

    void advanceTime(int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(150);
            runDeferredActions();
            primary.tick();
            commitEntries();
            runConfirmations();
        }
    }

    private void changeView(boolean keepUncommitted) {
        primary.stopServing();
        primary.stopReads();
        confirmations.clear();
        deferredActions.clear();
        if (!keepUncommitted) {
            uncommitted.clear();
        }
        commitEntries();
        NamespaceService formerPrimary = primary;
        primary = backup;
        backup = formerPrimary;
        primary.startServing();
    }

    /** Checks that both replicas, and one restored from a snapshot, have the same state. Returns that snapshot. */
    byte[] replaceBackupWithSnapshot() throws IOException {
        byte[] snapshot = serializeState(primary);
        assertThat(serializeState(backup)).as("the backup's snapshot").isEqualTo(snapshot);
        backup = restoreService(snapshot);
        assertThat(serializeState(backup)).as("the restored snapshot").isEqualTo(snapshot);
        assertThat(backup.getInfo()).isEqualTo(primary.getInfo());
        return snapshot;
    }

    NamespaceService restoreService(byte[] snapshot) throws IOException {
        return NamespaceService.restore(this, new ByteArrayInputStream(snapshot), OPTIONS);
    }

    static byte[] serializeState(NamespaceService service) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        service.takeSnapshot().writeTo(output);
        return output.toByteArray();
    }

    @Override
    public RandomGenerator getRandom() {
        return ticketRandom;
    }

    @Override
    public long getNanoTime() {
        return nowNanos;
    }

    @Override
    public long submit(byte[] command) {
        if (logFull) {
            return REJECTED;
        }
        uncommitted.add(command);
        return commitNumber + uncommitted.size();
    }

    @Override
    public void confirmPrimary(Runnable action) {
        confirmations.add(action);
    }

    @Override
    public void confirmNote(byte[] note, Runnable action) {
        confirmations.add(() -> {
            backup.recordNote(note);
            action.run();
        });
    }

    @Override
    public void collectNoteSummaries(Consumer<List<byte[]>> consumer) {
        confirmations.add(() -> consumer.accept(List.of(backup.summarizeNotes())));
    }

    @Override
    public void runAtIterationEnd(Runnable action) {
        deferredActions.add(action);
    }

    @Override
    public void runInNextIteration(Runnable action) {
        deferredActions.add(action);
    }

    private void runDeferredActions() {
        while (!deferredActions.isEmpty()) {
            deferredActions.remove().run();
        }
    }

    @Override
    public int getSupportedFeatureLevel() {
        return supportedFeatureLevel;
    }

    @Override
    public Route getRoute() {
        return Route.getDefaultInstance();
    }

    @Override
    public void send(Response response) {
        assertThat(response.getBodyCase()).isNotEqualTo(Response.BodyCase.BODY_NOT_SET);
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public boolean isNode() {
        return node;
    }
}
