package io.viewstamp.statemachine.namespace;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.Configurations;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.NamespaceInfo;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.SessionInfo;
import io.viewstamp.statemachine.FeatureLevelSource;
import io.viewstamp.statemachine.HeapSizes;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.clients.ClientTable;
import io.viewstamp.statemachine.elections.Elections;
import io.viewstamp.statemachine.elections.Hold;
import io.viewstamp.statemachine.format.Settings;
import io.viewstamp.statemachine.keys.KeyStore;
import io.viewstamp.statemachine.keys.Records;
import io.viewstamp.statemachine.legacy.Acquisitions;
import io.viewstamp.statemachine.legacy.ComputedAssignment;
import io.viewstamp.statemachine.legacy.HeapDiscount;
import io.viewstamp.statemachine.legacy.LevelOneShardSet;
import io.viewstamp.statemachine.legacy.LockDelays;
import io.viewstamp.statemachine.sessions.Session;
import io.viewstamp.statemachine.sessions.SessionTable;
import io.viewstamp.statemachine.shards.ShardSet;
import io.viewstamp.statemachine.shards.ShardSets;
import io.viewstamp.statemachine.work.ReplayCost;
import org.jspecify.annotations.Nullable;

/** The replicated state of a namespace: a function of the log alone, with no access to a clock. */
public final class NamespaceState implements FeatureLevelSource {
    public final Effects effects = new Effects();
    public final KeyStore keys = new KeyStore();
    public final SessionTable sessions = new SessionTable();
    public final Acquisitions acquisitions = new Acquisitions(this, keys, sessions);
    public final ReplayCost replayCost = new ReplayCost();
    public final Elections elections = new Elections(effects.grants, replayCost);
    public final ShardSets shardSets = new ShardSets(
            this, effects.grants, elections, LevelOneShardSet::new, ComputedAssignment.createFactory(this));
    public final ClientTable clients = new ClientTable();
    public final AllocationLimit allocationLimit = new AllocationLimit(this);
    public final LockDelays lockDelays = new LockDelays(this, keys, sessions, elections);
    public final LockWait lockWait = new LockWait(this);
    public final SequencedImport sequencedImport = new SequencedImport(this);
    public final HeapDiscount heapDiscount = new HeapDiscount(this, this::estimateHeapDiscount);
    public NamespaceInfo.Lifecycle lifecycle = NamespaceInfo.Lifecycle.CREATED;
    public Settings settings = Settings.getDefaultInstance();
    public long quotaBytes;
    public NamespaceConfiguration configuration = NamespaceConfiguration.getDefaultInstance();

    public final SettingsVersion settingsVersion = new SettingsVersion();

    public int featureLevel = FeatureLevel.INITIAL;

    private boolean isSuspended;

    /** Returns true between the steps of an entry. Until its last step, only sessions and committed history may be read. */
    public boolean isSuspended() {
        return isSuspended;
    }

    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    @Override
    public boolean hasFeatureLevel(int level) {
        return featureLevel >= level;
    }

    public boolean isActive() {
        return lifecycle == NamespaceInfo.Lifecycle.ACTIVE;
    }

    public void checkActive() {
        checkNotSealed();
        if (!isActive()) {
            throw new RequestException(FailureCode.UNAVAILABLE, "the namespace is not active yet");
        }
    }

    public void checkNotSealed() {
        if (lifecycle == NamespaceInfo.Lifecycle.SEALED) {
            throw newSealedException();
        }
    }

    public static RequestException newSealedException() {
        return new RequestException(FailureCode.NAMESPACE_NOT_FOUND, "the namespace is deleted");
    }

    public NamespaceInfo getInfo() {
        return createInfo()
                .setShardTotals(shardSets.computeTotals(ShardSet::toSummary))
                .build();
    }

    private NamespaceInfo.Builder createInfo() {
        NamespaceInfo.Builder info = NamespaceInfo.newBuilder()
                .setLifecycle(lifecycle)
                // The next group of the namespace starts its revisions, and with them its incarnations, above a sealed
                // one's.
                .setRevision(Math.max(
                        keys.getRevision(),
                        lifecycle == NamespaceInfo.Lifecycle.SEALED ? shardSets.incarnations.lastNumber : 0))
                .setCompactRevision(keys.getCompactRevision())
                .setKeyCount(keys.tree.getRecordCount())
                .setStoredBytes(keys.getStoredBytes())
                .setQuotaBytes(quotaBytes)
                .setSettingsVersion(settingsVersion.getVersion())
                .setFeatureLevel(featureLevel)
                .setSessionCount(sessions.getSessions().size())
                .setUnboundedJoinId(shardSets.unnumberedProcesses.getUnboundedJoinId())
                .addAllShardSets(shardSets.getNames());
        HolderReport.addFields(this, info);
        if (!Configurations.isEmpty(configuration)) {
            info.setConfiguration(configuration);
        }
        return info;
    }

    /** As {@link #getInfo()}, with the fields that are not replicated. The shard totals need a scan of each set that has changed. */
    public NamespaceInfo getInfo(long nowNanos, boolean withShardTotals) {
        NamespaceInfo.Builder info = createInfo();
        if (withShardTotals) {
            info.setShardTotals(shardSets.computeTotals(ShardSet::getSummary));
        }
        Hold hold = lockWait.findHold();
        if (hold != null) {
            info.getLockWaitBuilder().setRemainingMillis(hold.getRemainingMillis(nowNanos));
        }
        return info.build();
    }

    public void raiseFeatureLevel(int level) {
        if (level > FeatureLevel.CURRENT) {
            throw new IllegalStateException(
                    "the group has feature_level=" + level + "; this build supports " + FeatureLevel.CURRENT);
        }
        featureLevel = Math.max(featureLevel, level);
        if (hasFeatureLevel(FeatureLevel.DELETION_SUMMARY)) {
            keys.deletions.startRecording(keys.getRevision() + 1);
        }
        if (hasFeatureLevel(FeatureLevel.MANAGED_SHARD_SETS)) {
            shardSets.enableManagedSets();
        }
        if (hasFeatureLevel(FeatureLevel.SHARD_DECISIONS)) {
            shardSets.enableDecisions();
        }
        if (hasFeatureLevel(FeatureLevel.RELEASE_TICKETS)) {
            sessions.lastDetachmentRevision = Math.max(sessions.lastDetachmentRevision, acquisitions.discardRecords());
        }
    }

    /** Reports a put with {@code sessionId} of the key that had the record {@code previous}. */
    public void recordRewrite(byte @Nullable [] previous, long sessionId, boolean reacquiresLock) {
        if (!hasFeatureLevel(FeatureLevel.RELEASE_TICKETS)) {
            acquisitions.recordRewrite(previous, sessionId, reacquiresLock);
        } else if (sessionId == 0 && previous != null && Records.getSessionId(previous) != 0) {
            sessions.lastDetachmentRevision = keys.getRevision() + 1;
        }
    }

    /** Throws a {@link RequestException} unless a put may attach its key to {@code sessionId}, which is 0 for none. */
    public void checkKeyOwner(byte[] key, ByteString value, long sessionId, boolean isConditional) {
        if (sessionId == 0) {
            return;
        }
        if (hasFeatureLevel(FeatureLevel.STATED_LOCK_WAIT)) {
            // As behind a holder, a candidate whose lease has expired waits before it learns of that.
            lockWait.checkEnded();
            sessions.getSession(sessionId, 0);
        } else {
            lockDelays.checkEphemeralPut(key, value, sessionId, isConditional);
        }
    }

    /** The session counts toward the limit of {@code clientId}, unless that is 0. */
    public Session openSession(OpenSessionRequest request, long opNumber, long clientId) {
        long maxOwnedCount = configuration.getSessionsPerClient();
        long ownerId = maxOwnedCount == 0 ? 0 : clientId;
        Session session = shardSets.incarnations.executeWithNextNumber(
                opNumber,
                keys.getRevision(),
                generation -> sessions.openSession(request, generation, ownerId, maxOwnedCount));
        if (hasFeatureLevel(FeatureLevel.UNIQUE_SESSION_IDS)) {
            sessions.skipId(session.id);
        }
        effects.openedSessions.add(session);
        return session;
    }

    public SessionInfo.Builder describeSession(Session session, long remainingMillis) {
        return SessionInfo.newBuilder()
                .setSessionId(session.id)
                .setGeneration(session.generation)
                .setTtlMillis(session.ttlMillis)
                .setRemainingMillis(remainingMillis)
                .setRevision(keys.getRevision());
    }

    public long estimateHeapBytes() {
        return keys.getHeapBytes()
                + (long) sessions.getSessions().size() * HeapSizes.SESSION_BYTES
                + (long) sessions.getSecretHashCount() * HeapSizes.SECRET_HASH_BYTES
                + (long) sessions.getOwnedSessionCount() * HeapSizes.SESSION_OWNER_BYTES
                + acquisitions.estimateHeapBytes()
                + HeapSizes.estimateElections(
                        elections.getStoredBytes(), elections.getElectionCount(), shardSets.getShardSetCount())
                + clients.estimateHeapBytes()
                + sequencedImport.estimateHeapBytes()
                - heapDiscount.getBytes();
    }

    private long estimateHeapDiscount() {
        return (long) sessions.getSessions().size() * HeapDiscount.SESSION_BYTES
                + (long) clients.getClientCount() * HeapDiscount.CLIENT_BYTES
                + (long) keys.getEphemeralKeyCount() * HeapDiscount.EPHEMERAL_KEY_BYTES
                + HeapDiscount.computeForElections(
                        elections.getStoredBytes(), elections.getElectionCount(), shardSets.getShardSetCount());
    }
}
