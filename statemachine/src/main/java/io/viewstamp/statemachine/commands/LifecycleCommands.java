package io.viewstamp.statemachine.commands;

import static io.viewstamp.statemachine.RequestChecks.checkBounds;
import static io.viewstamp.statemachine.commands.KeyRequestValidator.validateKeyAndValue;

import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CommandResult;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ImportRequest;
import io.viewstamp.protocol.ImportedSession;
import io.viewstamp.protocol.KeyValue;
import io.viewstamp.protocol.Limits;
import io.viewstamp.protocol.LockWaitInfo;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.NamespaceOptions;
import io.viewstamp.statemachine.RequestChecks;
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
                validateSequencedImport(command.getImportKeys());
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
                SettingsCommands.validateConfiguration(command.getActivate().getConfiguration());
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
        ImportRequest request = command.getImportKeys();
        long growthBytes = (long) request.getSessionsCount() * HeapSizes.SESSION_BYTES;
        for (KeyValue imported : request.getKeyValuesList()) {
            boolean isEphemeral = request.getSequenceNumber() != 0 && imported.getSessionId() != 0;
            int recordBytes = Records.HEADER_BYTES
                    + imported.getKey().size()
                    + imported.getValue().size();
            growthBytes +=
                    HeapSizes.estimateRecord(recordBytes, isEphemeral) + (isEphemeral ? HeapSizes.SESSION_BYTES : 0);
        }
        return growthBytes;
    }

    @Override
    public WritePriority getPriority(Command command, GrowthEstimator estimator) {
        return command.hasImportKeys() ? WritePriority.BULK : WritePriority.RELEASE;
    }

    @Override
    public boolean mayUseReserve(Command command, GrowthEstimator estimator) {
        return !command.hasImportKeys();
    }

    private static void validateLockWait(LockWaitInfo wait) {
        checkBounds("state", wait.getStateValue(), 0, LockWaitInfo.State.RUNNING_VALUE);
        checkBounds("wait_millis", wait.getWaitMillis(), 0, Limits.MAX_LOCK_WAIT_MILLIS);
    }

    private static void validateSequencedImport(ImportRequest request) {
        boolean needsNumber = request.getDeletedKeysCount() > 0 || request.getSessionsCount() > 0;
        checkBounds("sequence_number", request.getSequenceNumber(), needsNumber ? 1 : 0, Long.MAX_VALUE);
        for (ImportedSession session : request.getSessionsList()) {
            if (session.getSessionId() == 0) {
                throw RequestChecks.newInvalidArgument("session_id must not be 0");
            }
            checkBounds(
                    "ttl_millis", session.getTtlMillis(), Limits.MIN_SESSION_TTL_MILLIS, Limits.MAX_SESSION_TTL_MILLIS);
        }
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
        if (request.getSequenceNumber() != 0 && state.hasFeatureLevel(FeatureLevel.SEQUENCED_IMPORTS)) {
            state.sequencedImport.applyRequest(request, keyValue -> loadKey(state, keyValue, keyValue.getSessionId()));
        } else {
            request.getKeyValuesList().forEach(keyValue -> loadKey(state, keyValue, 0));
        }
    }

    private static void loadKey(NamespaceState state, KeyValue keyValue, long sessionId) {
        long modRevision = Math.max(1, keyValue.getModRevision());
        state.keys.load(Records.encode(
                keyValue.getKey().toByteArray(),
                keyValue.getValue(),
                Math.max(1, keyValue.getCreateRevision()),
                modRevision,
                Math.max(1, keyValue.getVersion()),
                sessionId));
        advanceRevisionTo(state, modRevision);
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
        if (state.hasFeatureLevel(FeatureLevel.CONFIGURATIONS)) {
            state.configuration = request.getConfiguration();
        }
        advanceRevisionTo(state, request.getStartRevision());
        // After a restore the start revision is large, so the ids of the former group's sessions are not reused.
        state.sessions.nextSessionId = state.keys.getRevision();
        state.sequencedImport.openSessions(opNumber);
        state.lockWait.activate(opNumber, request);
    }

    private static void advanceRevisionTo(NamespaceState state, long minRevision) {
        long revision = Math.max(state.keys.getRevision(), minRevision);
        state.keys.setRevisions(revision, revision);
        state.keys.deletions.discardBefore(revision);
    }
}
