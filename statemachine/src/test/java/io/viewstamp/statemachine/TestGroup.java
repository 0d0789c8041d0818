package io.viewstamp.statemachine;

import static io.viewstamp.statemachine.Requests.activate;
import static io.viewstamp.statemachine.Requests.renewSession;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.GetLeaderRequest;
import io.viewstamp.protocol.GetSessionRequest;
import io.viewstamp.protocol.GetShardSetRequest;
import io.viewstamp.protocol.LeaderInfo;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Route;
import io.viewstamp.protocol.ShardSetInfo;
import io.viewstamp.statemachine.serving.NamespaceService;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Two replicas on one log, with a manual clock. The test decides when entries commit and confirmations arrive. */
public final class TestGroup implements ServiceContext {
    public static final long REQUEST_ID = 7;
    public static final long TICK_MILLIS = 20;

    private final NamespaceOptions options;
    private final RandomGenerator ticketRandom = new SplittableRandom(1);
    private final ArrayDeque<byte[]> uncommitted = new ArrayDeque<>();
    private final ArrayDeque<Runnable> confirmations = new ArrayDeque<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private final ArrayDeque<BooleanSupplier> deliverySteps = new ArrayDeque<>();
    public NamespaceService primary;
    public NamespaceService backup;
    public long commitNumber;
    public long confirmationCount;
    public long nowMillis = -123_456;
    public boolean isLogFull;
    public boolean areWritesThrottled;
    public WritePriority minWritePriority = WritePriority.BULK;
    public boolean mayRenewalsBeWaiting;
    public boolean hasRecentLoopDelay;
    public HistoryLimits historyLimits = HistoryLimits.UNLIMITED;
    public long groupId;
    public int supportedFeatureLevel = FeatureLevel.CURRENT;
    public boolean isCallerNode = true;
    public final TestReserver reserver = new TestReserver();

    /** Streams other than those of grants send only while this is positive. A test decrements it for each response. */
    public int deliveryCapacity = Integer.MAX_VALUE;

    /** Runs before each action that has waited for the next iteration. */
    public Runnable onYield = () -> {};

    /** Runs each task of the replicas' event loops. */
    public Consumer<Runnable> taskRunner = Runnable::run;

    /** The time that the replicas' work has taken, which adds to {@link #nowMillis}. */
    public LongSupplier workNanos = () -> 0;

    /** A third member confirms the notes in place of {@link #backup}. */
    public boolean isBackupMissingNotes;

    /** A new primary gets summaries only if the test passes them to {@link #summaryConsumer}. */
    public boolean areSummariesWithheld;

    public Consumer<List<byte[]>> summaryConsumer;

    public TestGroup(NamespaceOptions options) {
        this.options = options;
        primary = NamespaceService.create(this, options);
        // The backup's own options must have no influence on its state.
        backup = NamespaceService.create(this);
        primary.startServing();
    }

    public static TestGroup createActiveAtInitialLevel() {
        return createActiveAtLevel(FeatureLevel.INITIAL);
    }

    public static TestGroup createActiveAtLevel(int featureLevel) {
        TestGroup group = new TestGroup(NamespaceOptions.DEFAULT);
        group.supportedFeatureLevel = featureLevel;
        group.execute(activate(1, 0, 0));
        return group;
    }

    public static TestGroup createActive() {
        return createActive(NamespaceOptions.DEFAULT, 0);
    }

    public static TestGroup createActive(NamespaceOptions options, long quotaBytes) {
        TestGroup group = new TestGroup(options);
        group.execute(activate(1, 0, quotaBytes));
        return group;
    }

    @Override
    public RandomGenerator getRandom() {
        return ticketRandom;
    }

    @Override
    public long getNanoTime() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis) + workNanos.getAsLong();
    }

    @Override
    public long submit(byte[] command) {
        if (isLogFull) {
            return REJECTED;
        }
        uncommitted.add(command);
        return commitNumber + uncommitted.size();
    }

    @Override
    public void confirmPrimary(Runnable action) {
        confirmationCount++;
        confirmations.add(action);
    }

    @Override
    public void confirmNote(byte[] note, Runnable action) {
        confirmPrimary(() -> {
            if (!isBackupMissingNotes) {
                backup.recordNote(note);
            }
            action.run();
        });
    }

    @Override
    public void collectNoteSummaries(Consumer<List<byte[]>> consumer) {
        summaryConsumer = consumer;
        if (!areSummariesWithheld) {
            confirmations.add(() -> consumer.accept(List.of(backup.summarizeNotes())));
        }
    }

    @Override
    public void runAtIterationEnd(Runnable action) {
        deferredActions.add(action);
    }

    @Override
    public void runInNextIteration(Runnable action) {
        deferredActions.add(() -> {
            onYield.run();
            action.run();
        });
    }

    @Override
    public boolean hasDeliveryCapacity() {
        return deliveryCapacity > 0;
    }

    @Override
    public void scheduleDelivery(BooleanSupplier step) {
        deliverySteps.add(step);
    }

    public void runDeferredActions() {
        while (!deferredActions.isEmpty() || (hasDeliveryCapacity() && !deliverySteps.isEmpty())) {
            if (!deferredActions.isEmpty()) {
                taskRunner.accept(deferredActions.remove());
            } else {
                taskRunner.accept(this::runDeliveryStep);
            }
        }
    }

    private void runDeliveryStep() {
        if (!deliverySteps.element().getAsBoolean()) {
            deliverySteps.remove();
        }
    }

    /** From now on the members have room for {@code freeBytes} more state, and for {@code reserveBytes} of coordination. */
    public void limitMemory(long freeBytes, long reserveBytes) {
        boolean wasUnlimited = reserver.limitBytes == Long.MAX_VALUE;
        reserver.limitBytes = primary.getStateBytes() + freeBytes;
        reserver.reserveLimitBytes = reserver.limitBytes + reserveBytes;
        reserver.isShort = freeBytes <= 0;
        nowMillis += 100;
        if (wasUnlimited) {
            // A primary never asks again after an unlimited reservation.
            primary.stopServing();
            primary.startServing();
        }
    }

    @Override
    public MemoryReserver getMemoryReserver() {
        return reserver;
    }

    @Override
    public @Nullable String findStreamShortage(boolean isResumed, int spareCount, long spareRequestBytes) {
        return primary.getStateBytes() < (isResumed ? reserver.reserveLimitBytes : reserver.limitBytes)
                ? null
                : TestReserver.SHORTAGE;
    }

    @Override
    public boolean admitsWrite(WritePriority priority, long costBytes) {
        return !areWritesThrottled && priority.compareTo(minWritePriority) >= 0;
    }

    @Override
    public Route getRoute() {
        return Route.newBuilder().setGroupId(groupId).setPrimary("successor").build();
    }

    @Override
    public int getSupportedFeatureLevel() {
        return supportedFeatureLevel;
    }

    @Override
    public HistoryLimits getHistoryLimits() {
        return historyLimits;
    }

    @Override
    public boolean mayRenewalsBeWaiting() {
        return mayRenewalsBeWaiting;
    }

    @Override
    public boolean hasRecentLoopDelay() {
        return hasRecentLoopDelay;
    }

    public int getUncommittedCount() {
        return uncommitted.size();
    }

    public void commitEntries() {
        do {
            taskRunner.accept(this::applyEntries);
            runDeferredActions();
        } while (!uncommitted.isEmpty());
    }

    /** Commits without ending the iteration of the event loop. */
    public void applyEntries() {
        while (!uncommitted.isEmpty()) {
            applyNextEntry();
        }
    }

    /** Commits only the oldest entry, without ending the iteration of the event loop. */
    public void applyNextEntry() {
        byte[] command = uncommitted.remove();
        primary.apply(++commitNumber, command);
        backup.apply(commitNumber, command);
    }

    /** Commits one entry, and returns the task with which the lagging primary applies it. */
    public Runnable applyNextEntryOnBackup() {
        byte[] command = uncommitted.remove();
        long opNumber = ++commitNumber;
        backup.apply(opNumber, command);
        return () -> primary.apply(opNumber, command);
    }

    public void runConfirmations() {
        while (!confirmations.isEmpty()) {
            confirmations.remove().run();
        }
    }

    public void runUntilIdle() {
        taskRunner.accept(this::runConfirmations);
        commitEntries();
    }

    /** Hands a request to the primary; neither commits nor confirms. */
    public TestCaller send(Request.Builder request) {
        TestCaller caller = new TestCaller();
        caller.isNode = isCallerNode;
        return send(request, caller);
    }

    public TestCaller send(Request.Builder request, TestCaller caller) {
        primary.handle(request.setId(REQUEST_ID).build(), caller);
        return caller;
    }

    public TestCaller openStream(Request.Builder request) {
        TestCaller caller = send(request);
        runUntilIdle();
        return caller;
    }

    public Response call(Request.Builder request) {
        Response response = openStream(request).getOnlyResponse();
        assertThat(response.getId()).isEqualTo(REQUEST_ID);
        return response;
    }

    public FailureCode getFailureCode(Request.Builder request) {
        return call(request).getFailure().getCode();
    }

    public FailureCode getFailureCode(Command.Builder command) {
        return getFailureCode(write(command));
    }

    public CommandResult execute(Command.Builder command) {
        Response response = call(write(command));
        assertThat(response.hasWrite()).as("%s", response).isTrue();
        return response.getWrite();
    }

    public long openSession(long ttlMillis) {
        return execute(Command.newBuilder()
                        .setOpenSession(OpenSessionRequest.newBuilder().setTtlMillis(ttlMillis)))
                .getSession()
                .getSessionId();
    }

    public boolean tryRenew(long sessionId) {
        return call(renewSession(sessionId)).getRenewSessions().getTtlMillis(0) > 0;
    }

    public boolean hasSession(long sessionId) {
        return call(Request.newBuilder()
                        .setGetSession(GetSessionRequest.newBuilder().setSessionId(sessionId)))
                .hasGetSession();
    }

    public LeaderInfo getLeader(String election) {
        return call(Request.newBuilder()
                        .setGetLeader(GetLeaderRequest.newBuilder().setElection(election)))
                .getLeader();
    }

    public ShardSetInfo getShardSet(String name) {
        return call(Request.newBuilder()
                        .setGetShardSet(GetShardSetRequest.newBuilder().setShardSet(name)))
                .getGetShardSet();
    }

    public long getRevision() {
        return primary.getInfo().getRevision();
    }

    public void advanceTime(long durationMillis) {
        runTicks(durationMillis, this::runUntilIdle);
    }

    public void runTicks(long durationMillis, Runnable afterTick) {
        for (long remainingMillis = durationMillis; remainingMillis > 0; remainingMillis -= TICK_MILLIS) {
            nowMillis += Math.min(remainingMillis, TICK_MILLIS);
            taskRunner.accept(primary::tick);
            afterTick.run();
        }
    }

    /** Makes the backup the primary after {@code outageMillis}; uncommitted entries commit or are lost. */
    public void changeView(boolean keepUncommitted, long outageMillis) {
        primary.stopServing();
        primary.stopReads();
        confirmations.clear();
        if (!keepUncommitted) {
            uncommitted.clear();
        }
        commitEntries();
        nowMillis += outageMillis;
        swapPrimary();
    }

    public void swapPrimary() {
        primary.stopServing();
        NamespaceService formerPrimary = primary;
        primary = backup;
        backup = formerPrimary;
        primary.startServing();
    }

    /** Checks that the replicas are equal, and replaces the backup with one restored from the primary's snapshot. */
    public void restoreBackup() throws IOException {
        byte[] snapshot = serializeSnapshot(primary.takeSnapshot());
        assertThat(serializeSnapshot(backup.takeSnapshot())).isEqualTo(snapshot);
        assertThat(backup.getStateBytes()).isEqualTo(primary.getStateBytes());
        backup = NamespaceService.restore(this, new ByteArrayInputStream(snapshot), options);
        // Execution compares this estimate with the allocation.
        assertThat(backup.getStateBytes()).isEqualTo(primary.getStateBytes());
        assertThat(backup.getInfo()).isEqualTo(primary.getInfo());
    }

    public static byte[] serializeSnapshot(Snapshot snapshot) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try {
            snapshot.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }
}
