package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateKeyAndValue;

import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.WritePriority;
import io.viewstamp.statemachine.cost.GrowthEstimator;
import io.viewstamp.statemachine.format.LogEntry;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.namespace.NamespaceState;
import io.viewstamp.statemachine.shards.StoredShardSets;
import java.util.EnumSet;
import java.util.Set;

/** Imports keys into a new namespace, activates it, and seals it. */
final class LifecycleCommands implements CommandHandler {
    private static final long MAX_START_REVISION = Long.MAX_VALUE / 2;

    @Override
    public Set<Command.BodyCase> getCommands() {
        return EnumSet.of(Command.BodyCase.IMPORT_KEYS, Command.BodyCase.ACTIVATE, Command.BodyCase.SEAL);
    }

    @Override
    public void validate(Command command) {
        switch (command.getBodyCase()) {
            case IMPORT_KEYS -> {
                command.getImportKeys().getKeyValuesList().forEach(LifecycleCommands::validateImportedKey);
                if (command.getImportKeys().hasShardSet()) {
                    StoredShardSets.validateSet(command.getImportKeys().getShardSet());
                }
            }
            case ACTIVATE -> {
                checkBounds("start_revision", command.getActivate().getStartRevision(), 1, MAX_START_REVISION);
                checkBounds(
                        "grant_delay_millis",
                        command.getActivate().getGrantDelayMillis(),
                        0,
                        Limits.MAX_LOCK_WAIT_MILLIS);
                checkBounds(
                        "lock_delay_millis",
                        command.getActivate().getLockDelayMillis(),
                        0,
                        Limits.MAX_LOCK_WAIT_MILLIS);
                validateLockWait(command.getActivate().getLockWait());
                checkBounds("quota_bytes", command.getActivate().getQuotaBytes(), 0, Long.MAX_VALUE);
            }
            case SEAL -> {}
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public void execute(Command command, EntryExecution execution, CommandResult.Builder result) {
        NamespaceState state = execution.getState();
        switch (command.getBodyCase()) {
            case IMPORT_KEYS -> importKeys(state, command.getImportKeys(), execution.getOpNumber());
            case ACTIVATE ->
                activate(
                        state,
                        execution.getOpNumber(),
                        command.getActivate(),
                        execution.getEntry().getSettings());
            case SEAL -> {
                state.lifecycle = NamespaceInfo.Lifecycle.SEALED;
                result.setNamespaceInfo(state.getInfo());
            }
            default -> throw CommandHandler.newForeignCommandException(command);
        }
    }

    @Override
    public boolean isLifecycleHandler() {
        return true;
    }

    @Override
    public void completeEntry(Command command, LogEntry.Builder entry, PrimaryInputs inputs) {
        if (command.hasActivate()) {
            NamespaceOptions options = inputs.getOptions();
            entry.setSettings(Settings.newBuilder()
                    .setMaxClientCount(options.maxClientCount())
                    .setMaxCachedResultBytes(options.maxCachedResultBytes())
                    .setMaxResponseBytes(options.maxResponseBytes()));
        }
    }

    @Override
    public long estimateGrowth(Command command, GrowthEstimator estimator) {
        return command.getImportKeys().getKeyValuesList().stream()
                .mapToLong(imported -> HeapSizes.estimateRecord(
                        Records.HEADER_BYTES
                                + imported.getKey().size()
                                + imported.getValue().size(),
                        false))
                .sum();
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasImportKeys() ? WritePriority.BULK : WritePriority.RELEASE;
    }

    @Override
    public boolean mayUseReserve(Command command) {
        return !command.hasImportKeys();
    }

    private static void validateLockWait(LockWaitInfo wait) {
        checkBounds("state", wait.getStateValue(), 0, LockWaitInfo.State.RUNNING_VALUE);
        checkBounds("wait_millis", wait.getWaitMillis(), 0, Limits.MAX_LOCK_WAIT_MILLIS);
    }

    private static void validateImportedKey(KeyValue keyValue) {
        validateKeyAndValue(keyValue.getKey().size(), keyValue.getValue());
        checkBounds("mod_revision", keyValue.getModRevision(), 0, MAX_START_REVISION);
        checkBounds("create_revision", keyValue.getCreateRevision(), 0, keyValue.getModRevision());
        checkBounds("version", keyValue.getVersion(), 0, MAX_START_REVISION);
    }

    private static void importKeys(NamespaceState state, ImportRequest request, long opNumber) {
        state.checkNotSealed();
        if (state.isActive()) {
            throw new RequestException(FailureCode.FAILED_PRECONDITION, "import_keys is not accepted after activation");
        }
        if (request.hasShardSet() && state.hasFeatureLevel(FeatureLevel.STORED_SETTINGS)) {
            StoredShardSets.importSet(state.shardSets, request.getShardSet(), opNumber);
        }
        for (KeyValue keyValue : request.getKeyValuesList()) {
            long modRevision = Math.max(1, keyValue.getModRevision());
            state.keys.load(Records.encode(
                    keyValue.getKey().toByteArray(),
                    keyValue.getValue(),
                    Math.max(1, keyValue.getCreateRevision()),
                    modRevision,
                    Math.max(1, keyValue.getVersion()),
                    0));
            advanceRevisionTo(state, modRevision);
        }
    }

    private static void activate(
            NamespaceState state, long opNumber, ActivateRequest request, Settings loggedSettings) {
        state.checkNotSealed();
        if (state.isActive()) {
            return;
        }
        state.lifecycle = NamespaceInfo.Lifecycle.ACTIVE;
        state.settings = loggedSettings;
        state.quotaBytes = request.getQuotaBytes() == 0 ? Limits.DEFAULT_QUOTA_BYTES : request.getQuotaBytes();
        advanceRevisionTo(state, request.getStartRevision());
        // After a restore the start revision is large, so the ids of the former group's sessions are not reused.
        state.sessions.nextSessionId = state.keys.getRevision();
        state.lockWait.activate(opNumber, request);
    }

    private static void advanceRevisionTo(NamespaceState state, long minRevision) {
        long revision = Math.max(state.keys.getRevision(), minRevision);
        state.keys.setRevisions(revision, revision);
        state.keys.deletions.discardBefore(revision);
    }
}
