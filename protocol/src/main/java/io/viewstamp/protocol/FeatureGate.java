package io.viewstamp.protocol;

/** Names the {@link FeatureLevel} that a request needs, because a lower one would ignore its new fields. */
public final class FeatureGate {
    private FeatureGate() {}

    /** Returns the highest level among the features that {@code request} uses. */
    public static int getRequiredLevel(RequestOrBuilder request) {
        Command command = request.getWrite().getCommand();
        AdminRequest admin = request.getAdmin();
        int level = FeatureLevel.INITIAL;
        if (admin.hasPreviewRecovery()
                || (admin.hasForceRecovery()
                        && NamespaceNames.isValid(admin.getForceRecovery().getNamespace()))) {
            level = Math.max(level, FeatureLevel.COMPLETE_RECOVERY);
        }
        if (command.hasExpectedSettingsVersion()) {
            level = Math.max(level, FeatureLevel.SETTINGS_VERSIONS);
        }
        if (command.hasConfigure() || command.getActivate().hasConfiguration()) {
            level = Math.max(level, FeatureLevel.CONFIGURATIONS);
        }
        if (command.getImportKeys().getSequenceNumber() != 0) {
            level = Math.max(level, FeatureLevel.SEQUENCED_IMPORTS);
        }
        if (request.hasGetSettings() || command.getImportKeys().hasShardSet()) {
            level = Math.max(level, FeatureLevel.STORED_SETTINGS);
        }
        if (command.hasTxn() && TxnOperations.containsOperation(command.getTxn(), TxnOperation::hasIncrement)) {
            level = Math.max(level, FeatureLevel.INCREMENTS);
        }
        if (command.hasReportPreparations() || command.getManageShardSet().hasConfigure()) {
            level = Math.max(level, FeatureLevel.SHARD_PREPARATIONS);
        }
        if (command.hasBoundProcesses()) {
            level = Math.max(level, FeatureLevel.PROCESS_BOUNDS);
        }
        if (command.hasResignShards()) {
            level = Math.max(level, FeatureLevel.BATCHED_RESIGNATIONS);
        }
        if (command.hasSetLockWait() || command.getActivate().hasLockWait()) {
            level = Math.max(level, FeatureLevel.STATED_LOCK_WAIT);
        }
        if (command.getJoinShardSet().getHashesKeys()) {
            level = Math.max(level, FeatureLevel.KEY_HASHING);
        }
        if (command.getActivate().getLockDelayMillis() != 0) {
            level = Math.max(level, FeatureLevel.LOCK_HOLDS);
        }
        if (usesManagedShardSets(command)) {
            level = Math.max(level, FeatureLevel.MANAGED_SHARD_SETS);
        }
        if (command.hasSetQuota()) {
            level = Math.max(level, FeatureLevel.QUOTA_CHANGES);
        }
        return request.hasListElections() ? Math.max(level, FeatureLevel.ELECTION_LISTS) : level;
    }

    /** Returns the lowest level of a client that may be sent {@code reason}. The Java client of 0.4.0 throws at an unknown one. */
    public static int getRequiredLevel(FailureReason reason) {
        return switch (reason) {
            case FAILURE_REASON_UNSPECIFIED, REQUEST_TOO_LARGE, DUPLICATE_KEY, BUDGET_EXHAUSTED -> FeatureLevel.INITIAL;
            default -> FeatureLevel.LIMIT_REASONS;
        };
    }

    private static boolean usesManagedShardSets(Command command) {
        return switch (command.getBodyCase()) {
            case START_LEAVING_SHARD_SET, CLEAR_STUCK_MEMBER, MANAGE_SHARD_SET -> true;
            case JOIN_SHARD_SET -> {
                JoinShardSetRequest join = command.getJoinShardSet();
                yield !join.getInstanceId().isEmpty() || join.hasWeight() || join.hasMaxShards();
            }
            default -> false;
        };
    }
}
