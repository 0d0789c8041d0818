package io.viewstamp.testkit.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.client.FencingToken;
import io.viewstamp.testkit.promises.Event.BackupWindow;
import io.viewstamp.testkit.promises.Event.BulkRead;
import io.viewstamp.testkit.promises.Event.BulkReadKind;
import io.viewstamp.testkit.promises.Event.BulkSize;
import io.viewstamp.testkit.promises.Event.BulkState;
import io.viewstamp.testkit.promises.Event.Call;
import io.viewstamp.testkit.promises.Event.Change;
import io.viewstamp.testkit.promises.Event.Grant;
import io.viewstamp.testkit.promises.Event.Item;
import io.viewstamp.testkit.promises.Event.LeaderRead;
import io.viewstamp.testkit.promises.Event.Observation;
import io.viewstamp.testkit.promises.Event.Outcome;
import io.viewstamp.testkit.promises.Event.Read;
import io.viewstamp.testkit.promises.Event.ReadKind;
import io.viewstamp.testkit.promises.Event.ReaderEnd;
import io.viewstamp.testkit.promises.Event.RefusalWindow;
import io.viewstamp.testkit.promises.Event.Renewal;
import io.viewstamp.testkit.promises.Event.Replacement;
import io.viewstamp.testkit.promises.Event.ShardCallback;
import io.viewstamp.testkit.promises.Event.WatchDelivery;
import io.viewstamp.testkit.promises.Event.WatchStream;
import io.viewstamp.testkit.promises.Event.Write;
import io.viewstamp.testkit.promises.Event.WriteKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each check accepts a valid record and rejects one that differs from it by a single defect. */
class PromiseTest {
    private static final String NAMESPACE = "orders";
    private static final String ELECTION = "dispatcher";

    @ParameterizedTest
    @EnumSource(Promise.class)
    void acceptsValidRecord(Promise promise) {
        assertThat(checkEvents(promise, buildEvents(promise, true)).isPassed()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(Promise.class)
    void rejectsInvalidRecord(Promise promise) {
        assertViolation(promise, buildEvents(promise, false).toArray(Event[]::new));
    }

    @ParameterizedTest
    @EnumSource(Promise.class)
    void failsWithoutCases(Promise promise) {
        assertThat(checkEvents(promise, List.of()).isPassed()).isFalse();
    }

    @Test
    void rejectsAcknowledgedWriteReplacedByOlderOne() {
        assertViolation(
                Promise.DURABILITY,
                createPut(10, "a", Outcome.OK, 1),
                createPut(20, "b", Outcome.OK, 2),
                createRead(30, ReadKind.FINAL, 2, createItem("a", 1)));
    }

    @Test
    void rejectsDuplicateThatOnlyTheVersionShows() {
        assertViolation(
                Promise.AT_MOST_ONCE,
                createPut(10, "a", Outcome.UNKNOWN, 0),
                createRead(30, ReadKind.FINAL, 2, new Item("k", "a", 2, 2)));
    }

    @Test
    void rejectsTwoWritesAtOneRevision() {
        assertViolation(Promise.REAL_TIME_ORDER, createPut(10, "a", Outcome.OK, 1), createPut(11, "b", Outcome.OK, 1));
    }

    @Test
    void rejectsReadOfWriteThatStartedLater() {
        assertViolation(
                Promise.REAL_TIME_ORDER,
                createRead(10, ReadKind.KEY, 1, createItem("a", 1)),
                createPut(20, "a", Outcome.UNKNOWN, 0));
    }

    @Test
    void rejectsMismatchAtExpectedRevision() {
        assertViolation(
                Promise.COMPARE_AND_SET, createPut(10, "a", Outcome.OK, 1), createCas(20, 1, Outcome.NO_CHANGE, 1));
    }

    @Test
    void rejectsValueThatNobodyWrote() {
        assertViolation(Promise.NOT_APPLIED, createRead(10, ReadKind.KEY, 1, createItem("a", 1)));
    }

    @Test
    void rejectsRepeatedAndReorderedWatchEvents() {
        Change first = new Change("k", "a", 1);
        Change second = new Change("k", "b", 2);
        assertViolation(Promise.WATCHES, createStream(first, first, second));
        assertViolation(Promise.WATCHES, createStream(second, first));
    }

    @Test
    void rejectsWriteWithoutQuorum() {
        assertViolation(
                Promise.MINORITY_REFUSES,
                new RefusalWindow(Promise.MINORITY_REFUSES, createCall(0, 100)),
                createPut(10, "a", Outcome.OK, 1));
    }

    @Test
    void rejectsDecreasingTokensInRevisionOrder() {
        assertViolation(
                Promise.STALE_TOKEN_FENCED,
                createFencedPut(10, 2, Outcome.OK, 1),
                createFencedPut(11, 1, Outcome.OK, 2));
    }

    @Test
    void rejectsLeaderReadOfEndedGrant() {
        assertViolation(
                Promise.CURRENT_LEADER_READS,
                createGrant(0, 10, 1, false),
                createGrant(20, 30, 2, false),
                new LeaderRead(createCall(40, 45), ELECTION, 1));
    }

    @Test
    void rejectsListFromBeforeAcknowledgedDeletion() {
        assertViolation(
                Promise.LARGE_REVISION_READS,
                createLargeDeletion(BulkReadKind.LIST, 1, 1000).toArray(Event[]::new));
    }

    @Test
    void rejectsPartOfEndedSessionsKeys() {
        assertViolation(
                Promise.LARGE_REVISION_READS,
                new BulkState(2, Event.NEVER, List.of(new BulkSize(1000, 1000), BulkSize.EMPTY), true),
                new BulkRead(createCall(30, 35), BulkReadKind.CACHE, 3, new BulkSize(400, 400)));
    }

    @Test
    void rejectsBackupWithEphemeralKeys() {
        BulkSize size = new BulkSize(1000, 1000);
        assertViolation(
                Promise.LARGE_REVISION_BACKUPS,
                new BulkState(1, 10, List.of(size), true),
                new BulkRead(createCall(30, 35), BulkReadKind.BACKUP, 1, size));
    }

    private static List<Event> buildEvents(Promise promise, boolean valid) {
        Write first = createPut(10, "a", Outcome.OK, 1);
        Write second = createPut(20, "b", Outcome.OK, 2);
        Item firstItem = createItem("a", 1);
        Item secondItem = createItem("b", 2);
        Item latestOrStale = valid ? secondItem : firstItem;
        Grant firstGrant = createGrant(0, 20, 5, false);
        return switch (promise) {
            case DURABILITY ->
                List.of(
                        first,
                        valid ? createRead(30, ReadKind.FINAL, 1, firstItem) : createRead(30, ReadKind.FINAL, 0));
            case AT_MOST_ONCE -> List.of(first, createRead(30, ReadKind.KEY, 2, createItem("a", valid ? 1 : 2)));
            case REAL_TIME_ORDER -> List.of(first, second, createRead(30, ReadKind.KEY, valid ? 2 : 1, latestOrStale));
            case CURRENT_READS -> List.of(first, second, createRead(30, ReadKind.KEY, 2, latestOrStale));
            case CONSISTENT_CACHE -> List.of(first, second, createRead(30, ReadKind.CACHE, 2, latestOrStale));
            case CONSISTENT_PAGING ->
                List.of(first, second, createRead(15, ReadKind.PAGED, 1, valid ? firstItem : secondItem));
            case HISTORICAL_READS ->
                List.of(first, second, createRead(30, ReadKind.HISTORICAL, 1, valid ? firstItem : secondItem));
            case COMPARE_AND_SET -> List.of(first, second, createCas(30, valid ? 2 : 1, Outcome.OK, 3));
            case ATOMIC_TRANSACTIONS ->
                List.of(
                        new Write(
                                createCall(0, 5),
                                0,
                                WriteKind.PUT,
                                List.of("k", "l"),
                                "a",
                                0,
                                null,
                                Outcome.UNKNOWN,
                                0),
                        valid
                                ? createRead(30, ReadKind.TRANSACTION, 1, firstItem, new Item("l", "a", 1, 1))
                                : createRead(30, ReadKind.TRANSACTION, 1, firstItem));
            case CLIENT_ORDER ->
                List.of(
                        createPut(10, "a", Outcome.UNKNOWN, 0),
                        second,
                        createRead(30, ReadKind.KEY, 3, createItem("a", valid ? 1 : 3)));
            case NOT_APPLIED ->
                List.of(
                        first,
                        createPut(20, "b", Outcome.NOT_APPLIED, 0),
                        createRead(30, ReadKind.KEY, 2, valid ? firstItem : secondItem));
            case WATCHES ->
                List.of(
                        first,
                        second,
                        valid
                                ? createStream(new Change("k", "a", 1), new Change("k", "b", 2))
                                : createStream(new Change("k", "b", 2)));
            case LARGE_REVISION_READS -> createLargeDeletion(BulkReadKind.LIST, 2, valid ? 0 : 400);
            case LARGE_REVISION_WATCHES -> createLargeDeletion(BulkReadKind.WATCH, 1, valid ? 1000 : 400);
            case LARGE_REVISION_BACKUPS -> createLargeDeletion(BulkReadKind.BACKUP, 2, valid ? 0 : 400);
            case RETAINED_HISTORY ->
                List.of(
                        new ReaderEnd(createCall(0, 5), BulkReadKind.LIST, 30, false),
                        new ReaderEnd(createCall(0, valid ? 31 : 29), BulkReadKind.WATCH, 30, true));
            case READS_THROUGH_BACKUPS -> repeatInWindow(createRead(10, ReadKind.KEY, 0), valid);
            case WRITES_THROUGH_BACKUPS -> repeatInWindow(first, valid);
            case WATCHES_THROUGH_BACKUPS -> repeatInWindow(new WatchDelivery(createCall(10, 15)), valid);
            case GRANTS_THROUGH_BACKUPS -> repeatInWindow(firstGrant, valid);
            case RENEWALS_THROUGH_BACKUPS -> repeatInWindow(new Renewal(createCall(10, 15)), valid);
            case MINORITY_REFUSES, MINORITY_BACKUP_REFUSES, RECOVERING_REPLICA_REFUSES, NEW_REPLICA_REFUSES ->
                List.of(
                        new RefusalWindow(promise, createCall(0, 100)),
                        createPut(10, "a", Outcome.UNKNOWN, 0),
                        createRead(valid ? 98 : 90, ReadKind.KEY, 0));
            case ONE_LEADER -> List.of(firstGrant, createGrant(valid ? 21 : 19, 30, 6, false));
            case ONE_SHARD_OWNER -> List.of(createGrant(0, 20, 5, true), createGrant(valid ? 21 : 19, 30, 6, true));
            case INCREASING_TOKENS -> List.of(firstGrant, createGrant(30, 40, valid ? 6 : 5, false));
            case TOKENS_AFTER_DELETION, TOKENS_AFTER_RESTORE, TOKENS_AFTER_FORCED_RECOVERY ->
                List.of(firstGrant, new Replacement(promise, NAMESPACE, 25), createGrant(30, 40, valid ? 6 : 1, false));
            case STALE_TOKEN_FENCED ->
                List.of(
                        createGrant(0, 20, 6, false),
                        valid ? createFencedPut(30, 5, Outcome.FENCED, 0) : createFencedPut(30, 5, Outcome.OK, 1));
            case CURRENT_TOKEN_ACCEPTED ->
                List.of(firstGrant, createFencedPut(10, 5, valid ? Outcome.OK : Outcome.FENCED, 1));
            case CURRENT_LEADER_READS ->
                List.of(firstGrant, new LeaderRead(createCall(10, 15), ELECTION, valid ? 5 : 0));
            case ALTERNATING_SHARD_CALLBACKS ->
                List.of(new ShardCallback("m", 1, true), new ShardCallback("m", 1, !valid));
            case ONE_GROUP,
                    LEASED_READS,
                    ATOMIC_INCREMENTS,
                    ORDERED_LEADER_OBSERVATIONS,
                    NAMESPACE_LIMITS,
                    ALL_SHARDS_OWNED,
                    SHARD_TAKEOVER,
                    SHARD_RELEASE_TIMEOUT,
                    SHARD_EVICTION,
                    SHARD_PINNING,
                    SHARD_RESIZING,
                    SHARD_RESERVATION,
                    SHARD_CAPACITY,
                    SHARD_LOADS,
                    SHARD_KEY_HASHING,
                    SHARD_ACQUISITION_FAILURE,
                    SHARD_PREPARATION,
                    SHARD_PREPARATION_FAILURE,
                    SHARD_STANDBYS,
                    SHARD_OBSERVATIONS,
                    SESSIONS_SURVIVE_OUTAGES,
                    LIVE_SESSIONS_SURVIVE_AGENTS,
                    EXIT_ENDS_SESSIONS,
                    EPHEMERAL_KEYS,
                    REPLACEMENT_ENDS_SESSIONS,
                    LOCKS_AFTER_REPLACEMENT,
                    BACKUP_CONTENT,
                    EXIT_CODES,
                    AUTOMATIC_RECOVERY ->
                List.of(new Observation(promise, "subject", List.of("3", "4"), valid ? "4" : "0"));
        };
    }

    /** Unless isCovered, the node stops being a backup before the event ends. */
    private static List<Event> repeatInWindow(Event event, boolean isCovered) {
        List<Event> events = new ArrayList<>(Collections.nCopies(CoverageChecks.MIN_CALL_COUNT, event));
        events.add(new BackupWindow(createCall(0, isCovered ? 100 : 12)));
        return events;
    }

    /** Revision 1 has 1,000 keys, revision 2 deletes them, and then the read starts. */
    private static List<Event> createLargeDeletion(BulkReadKind kind, long readRevision, long readKeyCount) {
        return List.of(
                new BulkState(1, 10, List.of(new BulkSize(1000, 1000)), false),
                new BulkState(2, 20, List.of(BulkSize.EMPTY), false),
                new BulkRead(createCall(30, 35), kind, readRevision, new BulkSize(readKeyCount, readKeyCount)));
    }

    private static void assertViolation(Promise promise, Event... events) {
        Verdict verdict = checkEvents(promise, List.of(events));
        assertThat(verdict.getViolationCount()).isPositive();
        assertThat(verdict.isPassed()).isFalse();
    }

    private static Verdict checkEvents(Promise promise, List<Event> events) {
        RunRecord record = new RunRecord();
        events.forEach(record::addEvent);
        return Promise.checkAll(record).get(promise);
    }

    private static Call createCall(long startNanos, long endNanos) {
        return new Call("client", NAMESPACE, startNanos, endNanos);
    }

    private static Write createPut(long startNanos, String value, Outcome outcome, long revision) {
        Call call = createCall(startNanos, startNanos + 5);
        return new Write(call, startNanos, WriteKind.PUT, List.of("k"), value, 0, null, outcome, revision);
    }

    private static Write createCas(long startNanos, long expectedRevision, Outcome outcome, long revision) {
        Call call = createCall(startNanos, startNanos + 5);
        return new Write(
                call,
                startNanos,
                WriteKind.COMPARE_AND_SET,
                List.of("k"),
                "c",
                expectedRevision,
                null,
                outcome,
                revision);
    }

    private static Write createFencedPut(long startNanos, long token, Outcome outcome, long revision) {
        Call call = createCall(startNanos, startNanos + 5);
        FencingToken fence = new FencingToken(ELECTION, token);
        return new Write(call, startNanos, WriteKind.PUT, List.of("k"), "t" + token, 0, fence, outcome, revision);
    }

    private static Item createItem(String value, long revision) {
        return new Item("k", value, revision, 1);
    }

    private static Read createRead(long startNanos, ReadKind kind, long revision, Item... items) {
        return new Read(createCall(startNanos, startNanos + 5), kind, "", Outcome.OK, revision, List.of(items));
    }

    private static WatchStream createStream(Change... changes) {
        return new WatchStream("client", NAMESPACE, "", 1, 2, List.of(changes));
    }

    private static Grant createGrant(long startNanos, long endNanos, long token, boolean shard) {
        return new Grant(createCall(startNanos, endNanos), ELECTION, token, shard, false, Event.NEVER);
    }
}
