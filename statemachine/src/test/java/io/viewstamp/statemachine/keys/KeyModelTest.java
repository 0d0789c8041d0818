package io.viewstamp.statemachine.keys;

import static io.viewstamp.statemachine.Requests.compact;
import static io.viewstamp.statemachine.Requests.delete;
import static io.viewstamp.statemachine.Requests.executeAll;
import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.putEphemeral;
import static io.viewstamp.statemachine.Requests.selectRange;
import static io.viewstamp.statemachine.Requests.toBytes;
import static io.viewstamp.statemachine.Requests.watch;
import static io.viewstamp.statemachine.Requests.write;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Compare;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Event;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyModelTest {
    private TestGroup group;
    private final NaiveKeyStore model = new NaiveKeyStore();
    private final List<OpenWatch> watches = new ArrayList<>();
    private Random random;

    private static final class OpenWatch {
        final List<Event> receivedEvents = new ArrayList<>();
        WatchRequest request;
        TestCaller caller;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void transactionsAndWatchesMatchTheModelAcrossViewChangesAndSnapshots(long seed) throws IOException {
        createGroup(seed);
        for (int step = 0; step < 2500; step++) {
            runTransaction(generateTxn(0));
            int choice = random.nextInt(100);
            if (choice < 2) {
                openWatch();
            } else if (choice < 4) {
                group.restoreBackup();
                group.changeView(true, 0);
                watches.forEach(this::resumeWatch);
            } else if (choice < 5 && model.getRevision() > model.compactRevision) {
                drainWatches();
                model.compactRevision = random.nextLong(model.compactRevision, model.getRevision()) + 1;
                group.execute(compact(model.compactRevision));
            } else if (choice < 25 && !watches.isEmpty()) {
                TestCaller caller = watches.get(random.nextInt(watches.size())).caller;
                caller.responseLimit = caller.responses.size() + random.nextInt(4);
                group.primary.onCallerWritable(caller);
                group.advanceTime(100);
            }
        }
        drainWatches();
        assertThat(model.events).hasSizeGreaterThan(1000);
        for (OpenWatch watch : watches) {
            watch.receivedEvents.addAll(watch.caller.getEvents());
            assertThat(watch.receivedEvents).isEqualTo(getExpectedEvents(watch.request));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void readsAtOnePastRevisionMatchTheModelWhileKeysChange(long seed) {
        createGroup(seed);
        long revision = 1;
        for (int step = 0; step < 2000; step++) {
            // Without reads of its own, which would replace the index of the past revision.
            TxnRequest.Builder writes = TxnRequest.newBuilder();
            generateTxn(2).getSuccessList().stream()
                    .filter(operation -> !operation.hasRange())
                    .forEach(writes::addSuccess);
            if (random.nextInt(100) == 0) {
                revision = model.getRevision();
            }
            String key = generateKey();
            TxnOperation.Builder read = TxnOperation.newBuilder()
                    .setRange(selectRange(key, generateRangeEnd(key))
                            .setRevision(revision)
                            .setLimit(random.nextInt(20))
                            .setDescending(random.nextBoolean())
                            .setWithCount(true));
            if (random.nextInt(4) == 0) {
                // This read sees pending changes, which the put without a session then rolls back.
                writes.addSuccess(read)
                        .addSuccess(TxnOperation.newBuilder()
                                .setPut(putEphemeral("x", "", 99).getPut()));
            }
            runTransaction(writes.build());
            runTransaction(TxnRequest.newBuilder().addSuccess(read).build());
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void readsAcrossManyBlocksOfHistoryMatchTheModel(long seed) throws IOException {
        createGroup(seed);
        for (int step = 0; step < 10_000; step++) {
            String key = generateKey();
            int choice = random.nextInt(100);
            runTransaction(executeAll(
                            choice < 20
                                    ? delete(key, choice == 0 ? generateRangeEnd(key) : "")
                                    : put(key, generateKey()))
                    .getTxn());
            if (step == 7000) {
                model.compactRevision = 2500;
                group.execute(compact(model.compactRevision));
            } else if (step == 9000) {
                group.restoreBackup();
                group.changeView(true, 0);
            } else if (step % 20 == 0) {
                runTransaction(TxnRequest.newBuilder()
                        .addSuccess(TxnOperation.newBuilder()
                                .setRange(selectRange(key, generateRangeEnd(key))
                                        .setRevision(random.nextLong(model.getRevision()))
                                        .setDescending(random.nextBoolean())
                                        .setWithCount(true)))
                        .build());
            }
        }
    }

    /** An odd seed splits almost every request into steps. */
    private void createGroup(long seed) {
        random = new Random(seed);
        group = TestGroup.createActive(
                new NamespaceOptions(16 << 20, 300_000, 100, 1 << 20, 2 << 20, seed % 2 == 1 ? (int) seed : 1024), 0);
    }

    private void runTransaction(TxnRequest txn) {
        Response actual = group.call(write(Command.newBuilder().setTxn(txn)));
        if (actual.getFailure().getMessage().startsWith("duplicate key")) {
            return;
        }
        Response expected = model.execute(txn);
        assertThat(actual.getFailure().getCode())
                .as("%s", txn)
                .isEqualTo(expected.getFailure().getCode());
        assertThat(actual.getWrite()).as("%s", txn).isEqualTo(expected.getWrite());
    }

    private void openWatch() {
        OpenWatch watch = new OpenWatch();
        String key = generateKey();
        watch.request = watch(
                        key, generateRangeEnd(key), random.nextLong(model.compactRevision, model.getRevision() + 20))
                .getWatch()
                .toBuilder()
                .setWithPrevious(random.nextBoolean())
                .setExcludePuts(random.nextInt(5) == 0)
                .setExcludeDeletes(random.nextInt(5) == 0)
                .build();
        watch.caller = group.openStream(Request.newBuilder().setWatch(watch.request));
        watches.add(watch);
    }

    private void resumeWatch(OpenWatch watch) {
        assertThat(watch.caller.getFailureCode()).isEqualTo(FailureCode.NOT_PRIMARY);
        watch.receivedEvents.addAll(watch.caller.getEvents());
        long completeRevision =
                watch.caller.responses.reversed().get(1).getWatch().getCompleteRevision();
        watch.caller = group.openStream(
                Request.newBuilder().setWatch(watch.request.toBuilder().setStartRevision(completeRevision + 1)));
    }

    private void drainWatches() {
        for (OpenWatch watch : watches) {
            watch.caller.responseLimit = Integer.MAX_VALUE;
            group.primary.onCallerWritable(watch.caller);
            group.send(Request.newBuilder().setRequestProgress(Empty.getDefaultInstance()), watch.caller);
            group.advanceTime(TestGroup.TICK_MILLIS);
        }
    }

    private List<Event> getExpectedEvents(WatchRequest request) {
        return model.events.stream()
                .filter(event -> event.getKeyValue().getModRevision() >= request.getStartRevision())
                .filter(event ->
                        NaiveKeyStore.isInRange(event.getKeyValue().getKey(), request.getKey(), request.getRangeEnd()))
                .filter(event -> event.getDeleted() ? !request.getExcludeDeletes() : !request.getExcludePuts())
                .map(event -> request.getWithPrevious()
                        ? event
                        : event.toBuilder().clearPrevious().build())
                .toList();
    }

    private String generateKey() {
        return Integer.toString(random.nextInt(1 << (2 + random.nextInt(9))), 4);
    }

    private String generateRangeEnd(String key) {
        return switch (random.nextInt(5)) {
            case 0 -> "\0";
            case 1 -> generateKey();
            case 2 -> key.substring(0, key.length() - 1) + (char) (key.charAt(key.length() - 1) + 1);
            default -> "";
        };
    }

    private long generateRecentRevision() {
        return Math.max(0, model.getRevision() + 1 - random.nextInt(60));
    }

    private TxnRequest generateTxn(int depth) {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        for (int count = random.nextInt(3); count > 0; count--) {
            String key = generateKey();
            Compare.Builder compare = Compare.newBuilder()
                    .setKey(toBytes(key))
                    .setRangeEnd(toBytes(generateRangeEnd(key)))
                    .setOperatorValue(random.nextInt(4));
            txn.addCompares(
                    switch (random.nextInt(4)) {
                        case 0 -> compare.setVersion(random.nextInt(3));
                        case 1 -> compare.setCreateRevision(generateRecentRevision());
                        case 2 -> compare.setModRevision(generateRecentRevision());
                        default -> compare.setValue(toBytes(generateKey()));
                    });
        }
        for (int count = random.nextInt(5); count > 0; count--) {
            txn.addSuccess(generateOperation(depth)).addFailure(generateOperation(depth));
        }
        return txn.build();
    }

    private TxnOperation.Builder generateOperation(int depth) {
        TxnOperation.Builder operation = TxnOperation.newBuilder();
        String key = generateKey();
        int choice = random.nextInt(100);
        if (choice < 10 && depth < 2) {
            return operation.setTxn(generateTxn(depth + 1));
        } else if (choice < 55) {
            PutRequest.Builder request = putEphemeral(key, generateKey(), choice == 54 ? 99 : 0).getPut().toBuilder()
                    .setReturnPrevious(random.nextBoolean());
            return operation.setPut(choice == 53 ? request.clearValue().setKeepValue(true) : request);
        } else if (choice < 65) {
            return operation.setDeleteRange(
                    delete(key, choice == 64 ? generateRangeEnd(key) : "").getDeleteRange().toBuilder()
                            .setReturnPrevious(random.nextBoolean()));
        }
        return operation.setRange(selectRange(key, generateRangeEnd(key))
                .setRevision(random.nextBoolean() ? 0 : generateRecentRevision())
                .setLimit(random.nextBoolean() ? 0 : random.nextInt(20))
                .setSortTargetValue(random.nextBoolean() ? 0 : random.nextInt(5))
                .setDescending(random.nextBoolean())
                .setKeysOnly(random.nextInt(4) == 0)
                .setCountOnly(random.nextInt(8) == 0)
                .setWithCount(random.nextBoolean())
                .setMinModRevision(random.nextInt(4) == 0 ? generateRecentRevision() : 0)
                .setMaxCreateRevision(random.nextInt(4) == 0 ? generateRecentRevision() : 0));
    }
}
