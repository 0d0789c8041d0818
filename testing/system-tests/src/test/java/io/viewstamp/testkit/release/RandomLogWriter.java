package io.viewstamp.testkit.release;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.TextFormat;
import com.google.protobuf.UnknownFieldSet;
import io.viewstamp.statemachine.format.ElectionState;
import io.viewstamp.statemachine.format.HoldState;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.SessionState;
import io.viewstamp.statemachine.format.ShardSetState;
import io.viewstamp.statemachine.format.SnapshotHeader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;

/**
 * Writes seeded logs with every kind of entry that a release can log. Each log starts at feature level 1 and rises to the
 * release's level. The entries are built from protobuf's text format, so that this class compiles against the release.
 */
final class RandomLogWriter {
    private static final int LOG_COUNT = 12;
    private static final int ENTRIES_PER_LOG = 1500;

    private final LogReplay replay = new LogReplay();
    private final List<byte[]> entries = new ArrayList<>();
    private final Random random;
    private final int maxLevel;
    private SnapshotHeader header = SnapshotHeader.getDefaultInstance();
    private int level = 1;
    private long clientId;
    private long requestNumber;

    private RandomLogWriter(long seed, int maxLevel) {
        this.random = new Random(seed);
        this.maxLevel = maxLevel;
    }

    /** Takes the output file and the feature level of the release. */
    public static void main(String[] arguments) throws IOException {
        try (OutputStream file = Files.newOutputStream(Path.of(arguments[0]));
                DataOutputStream output = new DataOutputStream(new GZIPOutputStream(file))) {
            output.writeInt(LOG_COUNT);
            for (int logIndex = 0; logIndex < LOG_COUNT; logIndex++) {
                RandomLogWriter writer = new RandomLogWriter(logIndex, Integer.parseInt(arguments[1]));
                writer.appendLog(logIndex % 3 != 0);
                output.writeInt(writer.entries.size());
                for (byte[] entry : writer.entries) {
                    output.writeShort(entry.length);
                    output.write(entry);
                }
            }
        }
    }

    private void appendLog(boolean startsAtMaxLevel) throws IOException {
        if (startsAtMaxLevel && maxLevel > 1) {
            raiseLevel(maxLevel);
        }
        appendEntry("write { command { import_keys { key_values { key: 'k0' value: 'imported' mod_revision: 7"
                + " create_revision: 3 version: 2 } } } }");
        if (level >= 4) {
            appendEntry(
                    "write { command { import_keys { shard_set { shard_set: 'set0' shard_count: 8 former_shard_counts: 12"
                            + " settings { standby_count: 1 } workers { instance_id: 'w0' value: 'w0' pinned_shards: 1 } } } } }");
        }
        appendEntry("settings { max_client_count: 3 max_cached_result_bytes: 100000 max_response_bytes: 2000 }"
                + " write { command { activate { start_revision: 100 quota_bytes: " + drawOneOf(500, 100_000, 100_000)
                + " grant_delay_millis: " + drawOneOf(0, 60_000, 300_000, 900_000)
                + drawFromLevel(3, " lock_delay_millis: " + drawOneOf(300_000, 3_600_000))
                + drawAtLevel(4, " lock_wait { state: UNSTATED known_ttl_millis: 500 group_id: 7 version: 1 }")
                + " } } }");
        registerClient();
        while (entries.size() < ENTRIES_PER_LOG) {
            if (level < maxLevel && random.nextInt(400) == 0) {
                // The rise to level 3 looks for keys like this one.
                appendCommand("open_session { ttl_millis: 3600000 session_id: " + (50 + level) + " }");
                appendCommand("put { key: 'marker' session_id: " + (50 + level) + " }");
                raiseLevel(level + 1);
            } else if (header.getSessionsCount() < 3 || random.nextInt(40) == 0) {
                appendCommand("open_session { ttl_millis: "
                        + drawOneOf(2000, 10_000, 10_000, 60_000, 60_000, 200_000, 3_600_000)
                        + drawOptional(" session_id: " + random.nextInt(-3, 20))
                        + drawFromLevel(4, " secret_hash: '" + "s".repeat(32) + "'") + " }");
            } else if (level >= 4 && random.nextInt(6) == 0) {
                appendLevelFourEntry();
            } else {
                appendRandomEntry();
            }
        }
        appendCommand("seal {}");
        appendCommand("put { key: 'k0' }");
    }

    private void raiseLevel(int newLevel) throws IOException {
        level = newLevel;
        appendEntry("feature_level: " + level);
    }

    private void registerClient() throws IOException {
        appendEntry("write { command { register_client {} } }");
        clientId = entries.size();
        requestNumber = 0;
    }

    private void appendRandomEntry() throws IOException {
        switch (random.nextInt(20)) {
            case 0, 1, 2 -> appendCommand(drawPut(random.nextInt(12)) + drawRare(drawFence()));
            case 3 -> appendCommand(drawCompareAndSet() + drawRare(drawFence()));
            case 4, 5, 6 -> appendCommand(drawTxn(0) + drawAcquisitionLimit());
            case 7 -> appendCommand(drawDeletion() + drawAcquisitionLimit());
            case 8, 9 -> appendCommand(drawElectionCommand());
            case 10, 11, 12 -> appendCommand(drawShardCommand());
            case 13, 14 -> releaseShards();
            case 15 -> appendCommand(drawOtherCommand());
            case 16, 17 -> appendEntry(drawInternalEntry());
            default -> appendEntry(drawTimerEntry());
        }
    }

    private void appendLevelFourEntry() throws IOException {
        switch (random.nextInt(10)) {
            case 0 ->
                appendCommand("txn { success { increment { key: '" + drawOneOf("counter", drawKey()) + "' delta: "
                        + random.nextInt(-5, 6) + " } } }");
            case 1 ->
                appendEntry(drawOneOf(
                        "allocation { state_bytes: 10000000 data_bytes: 10000000 }",
                        "allocation { state_bytes: 10000000 data_bytes: " + drawOneOf(1000, 10_000_000)
                                + " shortage: 'n1' }",
                        "allocation { state_bytes: " + drawOneOf(20_000, 10_000_000) + " data_bytes: 20000"
                                + drawOptional(" shortage: 'n2' is_exhausted: true") + " }"));
            case 2 ->
                appendCommand("set_lock_wait { statement { wait_millis: " + drawOneOf(0, 1000)
                        + drawOptional(" overrides_known_ttl: true") + " } group_id: 7 version: "
                        + header.getLockWait().getVersion() + " }");
            case 3 -> {
                appendCommand(drawOneOf(
                                "manage_shard_set { shard_set: 'set0' drain: " + drawWorker() + " }",
                                "manage_shard_set { shard_set: 'set1' configure { standby_count: " + random.nextInt(3)
                                        + drawOptional(" max_moves: 2") + " } }")
                        + " expected_settings_version: "
                        + Math.max(0, header.getSettingsVersion() - random.nextInt(3)));
                for (HoldState hold : header.getHoldsList()) {
                    appendEntry("hold_limit { hold_id: " + hold.getId() + " remaining_millis: 100 }");
                }
            }
            default -> {
                for (ByteString encoded : getHeaderElements(SnapshotHeader.SHARD_SETS_FIELD_NUMBER)) {
                    RandomShardPlans plans = new RandomShardPlans(random, ShardSetState.parseFrom(encoded));
                    appendEntry(plans.drawPlan());
                    for (String command : plans.drawPreparationReports()) {
                        appendCommand(command);
                    }
                }
            }
        }
    }

    /** The indexes select disjoint keys, among them those of the lock recipes of etcd's clients. */
    private String drawPut(int keyIndex) {
        long sessionId = random.nextBoolean() ? drawSession().getId() : 0;
        String key = getKey(keyIndex, sessionId);
        String value = random.nextInt(10) == 0
                ? " keep_value: true"
                : " value: '" + drawOneOf("", "a", "b", "k8s\\000event", "v".repeat(90)) + "'";
        return "put { key: '" + key + "'" + value
                + (random.nextInt(10) == 0 ? " keep_session: true" : " session_id: " + sessionId)
                + drawRare(" return_previous: true") + drawRare(drawFromLevel(3, " reacquires_lock: true")) + " }";
    }

    private static String getKey(int keyIndex, long sessionId) {
        return keyIndex < 8
                ? "k" + keyIndex
                : keyIndex < 10 ? "/locks/" + keyIndex : "lock%d/%x".formatted(keyIndex, sessionId);
    }

    private String drawKey() {
        return getKey(random.nextInt(12), drawSession().getId());
    }

    private String drawRange() {
        return random.nextInt(4) == 0
                ? drawOneOf(
                        "key: 'k2' range_end: 'k5'", "key: 'lock10/' range_end: 'lock100'", "key: '/' range_end: '0'")
                : "key: '" + drawKey() + "'";
    }

    private String drawDeletion() {
        return "delete_range { " + drawRange() + drawOptional(" return_previous: true") + " }";
    }

    /** Has the form that the state machine executes without protobuf's parser. */
    private String drawCompareAndSet() {
        String key = "key: '" + drawKey() + "'";
        return "txn { compares { " + key + " mod_revision: " + drawOneOf(0L, drawRevision()) + " } success { put { "
                + key + " value: 'c'"
                + drawOptional(" session_id: " + drawSession().getId())
                + " } } failure { range { " + key + " } } }";
    }

    /** Each operation of a branch has its own key, because a primary logs no transaction that writes a key twice. */
    private String drawTxn(int firstKeyIndex) {
        StringBuilder txn = new StringBuilder("txn {");
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            txn.append(" compares { ").append(drawComparison()).append(" }");
        }
        for (String branch : List.of("success", "failure")) {
            boolean deletes = firstKeyIndex == 0 && random.nextInt(4) == 0;
            for (int keyIndex = firstKeyIndex + random.nextInt(6); keyIndex < 12; keyIndex += random.nextInt(1, 9)) {
                boolean isNested = !deletes && random.nextInt(8) == 0;
                String operation = isNested
                        ? drawTxn(keyIndex + 1)
                        : random.nextInt(3) == 0 ? drawRead() : deletes ? drawDeletion() : drawPut(keyIndex);
                txn.append(' ').append(branch).append(" { ").append(operation).append(" }");
                if (isNested) {
                    break;
                }
            }
        }
        return txn + " }";
    }

    private String drawComparison() {
        if (random.nextInt(10) == 0) {
            return drawFence();
        }
        return drawRange() + " operator: " + drawOneOf("EQUAL", "GREATER", "LESS", "NOT_EQUAL") + " "
                + drawOneOf(
                        "version: " + random.nextInt(3),
                        "create_revision: " + drawOneOf(0L, drawRevision()),
                        "mod_revision: " + drawRevision() + drawFromLevel(3, " acquisitions_only: true"),
                        "value: 'a'",
                        "session_id: " + drawSession().getId())
                + drawRare(drawFromLevel(3, " is_guard: true"));
    }

    private String drawRead() {
        return "range { " + drawRange() + drawRare(" limit: 1") + drawRare(" revision: " + drawRevision())
                + drawRare(" keys_only: true") + drawRare(" count_only: true") + drawRare(" with_count: true")
                + drawRare(" descending: true") + drawRare(" min_mod_revision: " + drawRevision())
                + drawRare(" max_create_revision: " + drawRevision())
                + drawOptional(" sort_target: " + drawOneOf("VERSION", "CREATE_REVISION", "MOD_REVISION", "VALUE"))
                + " }";
    }

    private String drawAcquisitionLimit() {
        return drawFromLevel(
                3,
                " max_acquisition_revision: " + drawRevision() + " max_confirmation_number: "
                        + Math.max(0, getHeaderNumber("last_confirmation_number") - random.nextInt(4))
                        + drawRare(" acquisition_delay_millis: 500") + drawOptional(" counts_overwrites: true")
                        + drawRare(" exempts_ranges: true") + drawRare(" ignores_evicted_detachments: true"));
    }

    private String drawElectionCommand() throws IOException {
        String election = "election: '" + drawOneOf("e0", "e1", "e2", "set0/70") + "'";
        return switch (random.nextInt(4)) {
            case 0 -> "resign { " + election + " session { " + drawSessionRef() + " } }";
            case 1 -> "proclaim { " + drawFence() + " value: 'proclaimed' }";
            default -> "campaign { " + election + " session { " + drawSessionRef() + " } value: 'candidate' }";
        };
    }

    private String drawFence() {
        if (header.getElectionsCount() == 0) {
            return " fence { election: 'e0' token: 1 }";
        }
        try {
            ElectionState election =
                    ElectionState.parseFrom(drawElement(getHeaderElements(SnapshotHeader.ELECTIONS_FIELD_NUMBER)));
            return " fence { election: '" + election.getName() + "' token: "
                    + (election.getToken() + (random.nextInt(4) == 0 ? 1 : 0)) + " }";
        } catch (IOException e) {
            throw new IllegalStateException(e);
        }
    }

    private String drawShardCommand() {
        String shardSet = "shard_set: 'set" + random.nextInt(2) + "'";
        String member = shardSet + " session { " + drawSessionRef() + " }";
        return switch (random.nextInt(level == 1 ? 6 : 12)) {
            case 0 -> "leave_shard_set { " + member + drawFromLevel(4, " failed: true") + " }";
            case 1, 2, 3, 4, 5 ->
                "join_shard_set { " + member + " shard_count: " + drawOneOf(8, 8, 8, 12) + " value: " + drawWorker()
                        + (level == 1 ? "" : drawJoinOptions()) + " }";
            case 6 -> drawOneOf("start_leaving_shard_set", "clear_stuck_member") + " { " + member + " }";
            default ->
                "manage_shard_set { " + shardSet + " "
                        + drawOneOf(
                                "resize: " + drawOneOf(5, 8, 12),
                                "move { shard: " + random.nextInt(9) + " worker: " + drawWorker()
                                        + drawOptional(" pin: true") + " }",
                                "unpin: " + random.nextInt(8),
                                "drain: " + drawWorker(),
                                "resume: " + drawWorker(),
                                "resume: " + drawWorker(),
                                "evict: " + drawWorker())
                        + " }";
        };
    }

    private String drawJoinOptions() {
        return drawOptional(" instance_id: " + drawWorker() + drawOptional(" rejoin_timeout_millis: 5000")
                        + drawOptional(" incarnation: " + random.nextInt(2 * entries.size()))
                        + drawFromLevel(
                                3, " start_micros: " + random.nextInt(1, 1000) + drawRare(" started_elsewhere: true"))
                        + drawFromLevel(
                                4,
                                " process { id: " + random.nextInt(1, 5) + " number: "
                                        + random.nextInt(3) * entries.size() + " }"))
                + drawRare(drawAtLevel(4, " hashes_keys: true"))
                + drawFromLevel(
                        4, " prepares: true zone: 'z" + random.nextInt(2) + "' version: 'v" + random.nextInt(2) + "'")
                + drawRare(" weight: 3")
                + drawRare(" max_shards: 2")
                + drawOptional(" accepts_resize: true")
                + drawRare(" release_timeout_millis: 1000");
    }

    private void releaseShards() throws IOException {
        for (ByteString encoded : getHeaderElements(SnapshotHeader.SHARD_SETS_FIELD_NUMBER)) {
            ShardSetState shardSet = ShardSetState.parseFrom(encoded);
            for (int index = 0; index < shardSet.getShardsCount(); index++) {
                ElectionState shard = shardSet.getShards(index);
                if (shard.getToken() != 0 && random.nextInt(shard.getReleaseRequested() ? 2 : 40) == 0) {
                    appendCommand("resign { election: '" + shardSet.getName() + "/" + index + "' token: "
                            + shard.getToken() + " session { session_id: "
                            + shard.getCandidates(0).getSessionId() + " }"
                            + drawFromLevel(2, " reason: " + random.nextInt(5)) + " }");
                }
            }
        }
    }

    private String drawOtherCommand() throws IOException {
        return switch (random.nextInt(level == 1 ? 5 : 6)) {
            case 0 -> "close_session { " + drawSessionRef() + " }";
            case 1, 2 -> "revoke_session { " + drawSessionRef() + " }" + drawAcquisitionLimit();
            case 3 -> "compact { revision: " + drawRevision() + " }";
            case 4 -> {
                if (random.nextBoolean()) {
                    appendCommand("unregister_client {}");
                }
                registerClient();
                yield drawPut(0);
            }
            default -> "set_quota { quota_bytes: " + drawOneOf(700, 100_000, 100_000) + " }";
        };
    }

    private String drawInternalEntry() {
        String sessions = "sessions { " + drawSessionRef() + " }";
        return switch (random.nextInt(level == 1 ? 6 : 8)) {
            case 0 -> "expire_sessions { " + sessions + " }";
            case 1 -> "mark_sessions_idle {}";
            case 2 -> "renew_sessions { " + sessions + " }";
            case 3 -> "serving_clock_millis: " + 10 * entries.size();
            case 4, 5 -> "compact_revision: " + drawRevision();
            case 6 -> "advance_revision {}";
            default ->
                "mark_late_sessions { " + sessions + " idle_since_millis: " + entries.size()
                        + drawOptional(" complete: true") + " }";
        };
    }

    private String drawTimerEntry() {
        if (level == 1 || random.nextInt(6) == 0) {
            List<HoldState> holds = header.getHoldsList();
            return "end_hold_id: "
                    + (holds.isEmpty() || random.nextBoolean()
                            ? 1
                            : drawElement(holds).getId());
        }
        long lastId = getHeaderNumber("last_timer_id");
        if (level >= 3 && random.nextInt(5) == 0) {
            return "timer_progress { last_id: " + lastId + " elapsed_millis: " + drawOneOf(50, 1000) + " }";
        }
        StringBuilder ids = new StringBuilder();
        for (long id = Math.max(1, lastId - 30); id <= lastId; id++) {
            ids.append(drawOptional(" ids: " + id));
        }
        return "elapsed_timers {" + ids + " }";
    }

    /** The releases declare these fields with different types. */
    private List<ByteString> getHeaderElements(int fieldNumber) throws IOException {
        return UnknownFieldSet.parseFrom(header.toByteString())
                .getField(fieldNumber)
                .getLengthDelimitedList();
    }

    /** Returns 0 if the release lacks the field. */
    private long getHeaderNumber(String fieldName) {
        var field = SnapshotHeader.getDescriptor().findFieldByName(fieldName);
        return field == null ? 0 : (long) header.getField(field);
    }

    private SessionState drawSession() {
        return drawElement(header.getSessionsList());
    }

    private String drawSessionRef() {
        SessionState session = drawSession();
        return "session_id: " + session.getId()
                + drawRare(" generation: " + (session.getGeneration() + random.nextInt(2)));
    }

    private String drawWorker() {
        return "'w" + random.nextInt(4) + "'";
    }

    private long drawRevision() {
        return Math.max(1, replay.getRevision() - random.nextInt(1 << random.nextInt(7)));
    }

    private String drawOptional(String text) {
        return random.nextBoolean() ? text : "";
    }

    private String drawRare(String text) {
        return random.nextInt(6) == 0 ? text : "";
    }

    /** Ignores the current level, because a primary also logs the fields that its group's level ignores. */
    private String drawFromLevel(int minLevel, String text) {
        return maxLevel >= minLevel ? drawOptional(text) : "";
    }

    /** For the fields that a primary refuses below {@code minLevel}. */
    private String drawAtLevel(int minLevel, String text) {
        return level >= minLevel ? drawOptional(text) : "";
    }

    @SafeVarargs
    private <T> T drawOneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private void appendCommand(String command) throws IOException {
        requestNumber++;
        String entry = "write { client_id: " + clientId + " request_number: " + requestNumber
                + " lowest_pending_number: " + Math.max(1, requestNumber - random.nextInt(3)) + " command { " + command
                + " } }";
        if (level >= 2 && command.startsWith("join_shard_set")) {
            entry += " preference_seed: 12345";
        } else if (level >= 2 && random.nextInt(100) == 0) {
            entry += " refusal { code: QUOTA_EXCEEDED message: 'refused' }";
        } else if (level >= 3 && random.nextInt(100) == 0) {
            entry += " client_timeout_millis: " + random.nextInt(100_000);
        }
        appendEntry(entry + drawRare(drawAtLevel(4, " bypasses_allocation: true")));
        if (random.nextInt(30) == 0) {
            appendEntry(entry);
        }
    }

    private void appendEntry(String text) throws IOException {
        byte[] entry = ByteString.copyFrom(new byte[] {1})
                .concat(TextFormat.parse(text, LogEntry.class).toByteString())
                .toByteArray();
        entries.add(entry);
        replay.applyEntry(entry);
        CodedInputStream snapshot = CodedInputStream.newInstance(replay.serializeState());
        snapshot.skipRawBytes(2 * Integer.BYTES); // The magic number and the version.
        header = SnapshotHeader.parseFrom(snapshot.readBytes());
    }
}
