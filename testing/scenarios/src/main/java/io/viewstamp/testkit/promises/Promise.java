package io.viewstamp.testkit.promises;

import io.viewstamp.testkit.promises.Event.BulkReadKind;
import io.viewstamp.testkit.promises.Event.ReadKind;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** The documented promises. docs/reference/guarantees.md states each one with its assumptions. */
enum Promise {
    DURABILITY,
    AT_MOST_ONCE,
    REAL_TIME_ORDER,
    CURRENT_READS,
    LEASED_READS,
    COMPARE_AND_SET,
    ATOMIC_TRANSACTIONS,
    ATOMIC_INCREMENTS,
    CONSISTENT_PAGING,
    HISTORICAL_READS,
    CONSISTENT_CACHE,
    CLIENT_ORDER,
    NOT_APPLIED,
    NAMESPACE_LIMITS,
    WATCHES,
    LARGE_REVISION_READS,
    LARGE_REVISION_WATCHES,
    LARGE_REVISION_BACKUPS,
    RETAINED_HISTORY,
    READS_THROUGH_BACKUPS,
    WRITES_THROUGH_BACKUPS,
    WATCHES_THROUGH_BACKUPS,
    GRANTS_THROUGH_BACKUPS,
    RENEWALS_THROUGH_BACKUPS,
    MINORITY_REFUSES,
    MINORITY_BACKUP_REFUSES,
    RECOVERING_REPLICA_REFUSES,
    NEW_REPLICA_REFUSES,
    ONE_GROUP,
    ONE_LEADER,
    INCREASING_TOKENS,
    TOKENS_AFTER_DELETION,
    TOKENS_AFTER_RESTORE,
    TOKENS_AFTER_FORCED_RECOVERY,
    STALE_TOKEN_FENCED,
    CURRENT_TOKEN_ACCEPTED,
    CURRENT_LEADER_READS,
    ORDERED_LEADER_OBSERVATIONS,
    ONE_SHARD_OWNER,
    ALTERNATING_SHARD_CALLBACKS,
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
    AUTOMATIC_RECOVERY;

    String getId() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    static Map<Promise, Verdict> checkAll(RunRecord record) {
        ChangeLog log = new ChangeLog(record);
        Map<Promise, Verdict> verdicts = new EnumMap<>(Promise.class);
        for (Promise promise : values()) {
            verdicts.put(promise, promise.checkRecord(record, log));
        }
        return verdicts;
    }

    private Verdict checkRecord(RunRecord record, ChangeLog log) {
        return switch (this) {
            case DURABILITY -> WriteChecks.checkDurability(record);
            case AT_MOST_ONCE -> WriteChecks.checkAtMostOnce(record, log);
            case COMPARE_AND_SET -> WriteChecks.checkCompareAndSet(record, log);
            case CLIENT_ORDER -> WriteChecks.checkClientOrder(record, log);
            case NOT_APPLIED -> WriteChecks.checkNotApplied(record, log);
            case REAL_TIME_ORDER -> ReadChecks.checkRealTimeOrder(record, log);
            case CURRENT_READS ->
                ReadChecks.checkReads(record, log, Set.of(ReadKind.KEY, ReadKind.WRITE_RESULT, ReadKind.FINAL));
            case ATOMIC_TRANSACTIONS -> ReadChecks.checkReads(record, log, Set.of(ReadKind.TRANSACTION));
            case CONSISTENT_PAGING -> ReadChecks.checkReads(record, log, Set.of(ReadKind.PAGED));
            case HISTORICAL_READS -> ReadChecks.checkReads(record, log, Set.of(ReadKind.HISTORICAL));
            case CONSISTENT_CACHE -> ReadChecks.checkReads(record, log, Set.of(ReadKind.CACHE));
            case WATCHES -> ReadChecks.checkWatches(record, log);
            case LARGE_REVISION_READS ->
                BulkChecks.checkReads(
                        record, this, Set.of(BulkReadKind.LIST, BulkReadKind.TRANSACTION, BulkReadKind.CACHE));
            case LARGE_REVISION_WATCHES -> BulkChecks.checkReads(record, this, Set.of(BulkReadKind.WATCH));
            case LARGE_REVISION_BACKUPS -> BulkChecks.checkReads(record, this, Set.of(BulkReadKind.BACKUP));
            case RETAINED_HISTORY -> BulkChecks.checkRetainedHistory(record);
            case READS_THROUGH_BACKUPS -> CoverageChecks.checkReads(record);
            case WRITES_THROUGH_BACKUPS -> CoverageChecks.checkWrites(record);
            case WATCHES_THROUGH_BACKUPS -> CoverageChecks.checkWatches(record);
            case GRANTS_THROUGH_BACKUPS -> CoverageChecks.checkGrants(record);
            case RENEWALS_THROUGH_BACKUPS -> CoverageChecks.checkRenewals(record);
            case MINORITY_REFUSES, MINORITY_BACKUP_REFUSES, RECOVERING_REPLICA_REFUSES, NEW_REPLICA_REFUSES ->
                FaultChecks.checkRefusals(record, this);
            case ONE_LEADER -> LeadershipChecks.checkExclusion(record, false);
            case ONE_SHARD_OWNER -> LeadershipChecks.checkExclusion(record, true);
            case INCREASING_TOKENS -> LeadershipChecks.checkTokenOrder(record);
            case TOKENS_AFTER_DELETION, TOKENS_AFTER_RESTORE, TOKENS_AFTER_FORCED_RECOVERY ->
                LeadershipChecks.checkTokensAcrossReplacement(record, this);
            case STALE_TOKEN_FENCED -> LeadershipChecks.checkStaleTokens(record, log);
            case CURRENT_TOKEN_ACCEPTED -> LeadershipChecks.checkCurrentTokens(record);
            case CURRENT_LEADER_READS -> LeadershipChecks.checkLeaderReads(record);
            case ALTERNATING_SHARD_CALLBACKS -> LeadershipChecks.checkShardCallbacks(record);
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
                    AUTOMATIC_RECOVERY -> FaultChecks.checkObservations(record, this);
        };
    }
}
