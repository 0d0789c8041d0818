package io.viewstamp.protocol;

/** Names the {@link FeatureLevel} that a request needs, because a lower one would ignore its new fields. */
public final class FeatureGate {
    private FeatureGate() {}

    public static int getRequiredLevel(RequestOrBuilder request) {
        Command command = request.getWrite().getCommand();
        AdminRequest admin = request.getAdmin();
        if (admin.hasPreviewRecovery()
                || (admin.hasForceRecovery()
                        && NamespaceNames.isValid(admin.getForceRecovery().getNamespace()))) {
            return FeatureLevel.COMPLETE_RECOVERY;
        }
        if (command.hasExpectedSettingsVersion()) {
            return FeatureLevel.SETTINGS_VERSIONS;
        }
        if (command.hasConfigure() || command.getActivate().hasConfiguration()) {
            return FeatureLevel.CONFIGURATIONS;
        }
        if (command.getImportKeys().getSequenceNumber() != 0) {
            return FeatureLevel.SEQUENCED_IMPORTS;
        }
        if (request.hasGetSettings() || command.getImportKeys().hasShardSet()) {
            return FeatureLevel.STORED_SETTINGS;
        }
        if (command.hasTxn() && TxnOperations.containsOperation(command.getTxn(), TxnOperation::hasIncrement)) {
            return FeatureLevel.INCREMENTS;
        }
        if (command.hasReportPreparations() || command.getManageShardSet().hasConfigure()) {
            return FeatureLevel.SHARD_PREPARATIONS;
        }
        if (command.hasSetLockWait() || command.getActivate().hasLockWait()) {
            return FeatureLevel.STATED_LOCK_WAIT;
        }
        if (command.getJoinShardSet().getHashesKeys()) {
            return FeatureLevel.KEY_HASHING;
        }
        if (command.getActivate().getLockDelayMillis() != 0) {
            return FeatureLevel.LOCK_HOLDS;
        }
        if (usesManagedShardSets(command)) {
            return FeatureLevel.MANAGED_SHARD_SETS;
        }
        if (command.hasSetQuota()) {
            return FeatureLevel.QUOTA_CHANGES;
        }
        return request.hasListElections() ? FeatureLevel.ELECTION_LISTS : FeatureLevel.INITIAL;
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
