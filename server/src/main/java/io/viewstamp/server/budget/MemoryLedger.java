package io.viewstamp.server.budget;

import io.viewstamp.collections.ChunkPool;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.ResourceUsage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Sums the usage of a node's replicas, derives the limits that follow from it, and keeps the reports of the other
 * members. It belongs to one run of the node. Thread-safe.
 */
public final class MemoryLedger {
    public static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The resource for which writes wait: all accounted memory. */
    public static final String HEAP = "heap_bytes";

    private static final String MEMORY = "memory_bytes";
    private static final String DISK = "disk_bytes";
    private static final long RESERVATION_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Placement leaves this fraction of the memory limit free, so that a repair does not end a node's writes. */
    private static final int PLACEMENT_MARGIN_DIVISOR = 20;

    /** Beyond the disk's limit, the entries between two updates may take this fraction of the free space. */
    private static final int RECEIVED_DISK_DIVISOR = 16;

    /** The heap of an empty replica, with its entries in the gossip and the catalog. */
    private static final int REPLICA_BYTES = 48 * 1024;

    /** The primaries that are assumed to admit a write of the maximum cost at the same moment. */
    private static final int MAX_CONCURRENT_LARGE_WRITE_COUNT = 4;

    /** Transfers lose their logs when the window has been closed for this long, as they would stall every group. */
    private static final long MAX_PINNED_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Primaries stop waiting for this node when its logs have kept the window closed for this long. */
    private static final long MAX_LOG_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private record Reservation(long bytes, long expiryNanos) {}

    /**
     * What each replica must do to keep the node's logs within their share.
     *
     * @param checkpointBytes a checkpoint is due once it would free this much
     * @param retainedBytes the entries before the checkpoint that may stay for members that lag
     */
    public record LogLimits(long checkpointBytes, long retainedBytes) {
        static final LogLimits UNLIMITED = new LogLimits(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    private final String nodeName;
    private final NodeBudget budget;
    private final ResourceBudget peerQueues;
    private final Map<Long, ReplicaAccount> accounts = new HashMap<>();
    private final Map<Long, Reservation> reservations = new HashMap<>();
    private final Map<Long, Long> copyBytesById = new HashMap<>();
    private final Map<String, MemberCapacity> members = new ConcurrentHashMap<>();

    private volatile DiskSpace disk = DiskSpace.UNLIMITED;
    private volatile long storageQueueBytes;
    private volatile long unmeasuredBytes;
    private volatile MemoryPlan plan;
    private volatile LogLimits logLimits = LogLimits.UNLIMITED;
    private volatile boolean cannotFreeLog;
    private volatile boolean lacksDiskSpace;
    private CapacityReport report;
    private long windowOpenNanos;

    /** The entries that the local backups have accepted since the last update. */
    private final AtomicLong receivedBytes = new AtomicLong();

    // The report at the last change of the version, and the bytes executed since.
    private CapacityReport announcedReport;
    private long executedBytes;
    private long reportVersion;

    public MemoryLedger(String nodeName, NodeBudget budget) {
        this.nodeName = nodeName;
        this.budget = budget;
        peerQueues = new ResourceBudget(
                "peer_queue_bytes", nodeName, Math.ceilDiv(budget.getLimits().bufferBytes(), 4));
        plan = new MemoryPlan(budget.getLimits().heapBytes(), ReplicaUsage.NONE, Long.MAX_VALUE);
        report = createReport();
        announcedReport = report;
    }

    public synchronized ReplicaAccount openAccount(long groupId) {
        return accounts.computeIfAbsent(groupId, _ -> new ReplicaAccount());
    }

    public synchronized void closeAccount(long groupId) {
        accounts.remove(groupId);
        reservations.remove(groupId);
    }

    /** Returns the capacity of any node, including this one. */
    public MemberCapacity getMember(String node) {
        return members.computeIfAbsent(node, _ -> new MemberCapacity(node.equals(nodeName)));
    }

    /** Returns the heap for messages that wait for a connection to another node. */
    public ResourceBudget getPeerQueues() {
        return peerQueues;
    }

    public void setDiskSpace(DiskSpace space) {
        disk = space;
    }

    /** Sets the size of the writes that wait for the WAL. */
    public void setStorageQueueBytes(long bytes) {
        storageQueueBytes = bytes;
    }

    public LogLimits getLogLimits() {
        return logLimits;
    }

    /** Returns true if little memory or log space is left, so that the window is small or closed. */
    public boolean isThrottling() {
        return plan.getPressureLevel() != MemoryPressure.Level.NORMAL;
    }

    /** Returns true if a shortage on any node may require checkpoints or compactions of groups without work. */
    public boolean isAnyMemberShort(long minHistoryBytes) {
        if (isThrottling() || !logLimits.equals(LogLimits.UNLIMITED)) {
            return true;
        }
        for (MemberCapacity member : members.values()) {
            CapacityReport capacity = member.getReport();
            if (capacity.getGroupHistoryBytes() < minHistoryBytes
                    || capacity.getPressure().getRefusesEntries()) {
                return true;
            }
        }
        return false;
    }

    /** Returns true unless the entries since the last update, and {@code addedBytes} of heap, may exhaust the node. */
    public boolean canReceiveEntries(long addedBytes) {
        return receivedBytes.get() < plan.getReceivableBytes(addedBytes + unmeasuredBytes);
    }

    /** Returns true if the disk is beyond its limit, or has no room for a checkpoint. */
    public boolean isShortOfDiskSpace() {
        return lacksDiskSpace || disk.getUsedBytes() > getDiskLimitBytes();
    }

    /** Returns true if an entry that a quorum needs fits into the heap and the free disk space, whatever the disk's limit. */
    public boolean canReceiveEntryForQuorum(long entryBytes) {
        return receivedBytes.get() + unmeasuredBytes < plan.getReceivableBytesForQuorum()
                && entryBytes < disk.freeBytes() / RECEIVED_DISK_DIVISOR
                && canStoreReceivedEntries();
    }

    /** Returns true if the logs are near their limit, and checkpoints lack disk space or are too slow. */
    public boolean cannotFreeLog() {
        return cannotFreeLog;
    }

    /** Returns true if a small message may exceed {@link #canReceiveEntries}. Without checkpoints, their sum has no other bound. */
    public boolean canReceiveSmallMessage() {
        return !cannotFreeLog || plan.getSpareBytes() > 0;
    }

    /** Returns true unless they may bring the state to the most that the node can load. */
    public boolean canEnlargeState(long addedBytes) {
        // A byte of state takes two on the disk.
        long diskBytes = (getDiskLimitBytes() + disk.getWalBytes() / 2 - disk.getUsedBytes()) / 2;
        return receivedBytes.get() + addedBytes < Math.min(diskBytes, plan.getFreeCatchUpBytes() - unmeasuredBytes);
    }

    /** Returns true if the entries since the last update fit into the memory as state, and take little of the free disk space. */
    public boolean canStoreReceivedEntries() {
        return receivedBytes.get()
                < Math.min(disk.freeBytes() / RECEIVED_DISK_DIVISOR, plan.getFreeCatchUpBytes() - unmeasuredBytes);
    }

    /** Returns false if a member that is behind must not add history, as it may never reach the next compaction. The last message that it lacks may add a little more, since a view change may need it. */
    public boolean canEnlargeHistory(boolean isLastMessage) {
        MemoryPlan current = plan;
        long marginBytes = isLastMessage ? current.getExhaustionMarginBytes() : 0;
        return receivedBytes.get()
                < marginBytes + current.getFreeCatchUpBytes() - current.usage().historyBytes();
    }

    /** Returns true if replicas may be refusing entries only because checkpoints are not decoded yet. */
    public boolean isWaitingForLoads() {
        return unmeasuredBytes > 0 && unmeasuredBytes >= plan.getSpareBytes() / 2;
    }

    /** Returns false if a checkpoint of this size would fill the disk, and so stop the WAL of all groups. */
    public boolean canStoreFile(long fileBytes) {
        return fileBytes < disk.freeBytes();
    }

    public void onEntriesReceived(long bytes) {
        receivedBytes.addAndGet(bytes);
    }

    /** Returns true while the node's own work in progress will free memory, with no further entry. */
    public boolean isFreeingMemory() {
        MemoryPlan current = plan;
        return current.usage().transientBytes() > current.heapBytes() / 100;
    }

    /** Returns the refusal of a further stream, or null if there is memory for it. */
    public @Nullable String findStreamShortage(boolean isResumed) {
        MemoryPlan current = plan;
        return (isResumed ? current.getFreeResumptionBytes() : current.getFreeClientBytes()) > 0
                ? null
                : ResourceBudget.describeRefusal(MEMORY, nodeName, current.getUsedBytes(), current.getLimitBytes());
    }

    public synchronized CapacityReport getReport() {
        return report;
    }

    /** Changes when the other members need the report before the next periodic heartbeat. */
    public synchronized long getReportVersion() {
        return reportVersion;
    }

    /** Returns the size of the largest replica that placement may add. */
    public synchronized long getFreeReplicaBytes() {
        long memoryBytes = plan.getLimitBytes() - plan.getLimitBytes() / PLACEMENT_MARGIN_DIVISOR - plan.getUsedBytes();
        // A replica takes its size on the disk, and as much again is kept free.
        long diskBytes = (getDiskLimitBytes() - disk.getUsedBytes()) / 2;
        return Math.max(0, Math.min(memoryBytes, diskBytes));
    }

    /** Reserves {@code bytes} for a new replica, unless it would not fit. A repeated call renews the reservation. */
    public synchronized boolean tryReserveReplica(long groupId, long bytes, long nowNanos) {
        return tryReserve(groupId, bytes, getFreeReplicaBytes(), nowNanos);
    }

    /** The same for a checkpoint that replaces a replica's state, which may use the reserve but must leave {@code keptBytes} free. */
    public synchronized boolean tryReserveCheckpoint(long groupId, long bytes, long keptBytes, long nowNanos) {
        ReplicaAccount account = accounts.get(groupId);
        long otherBytes = Math.max(0, unmeasuredBytes - (account == null ? 0 : account.unmeasuredBytes));
        long freeBytes = plan.getFreeCatchUpBytes() - plan.usage().historyBytes();
        return tryReserve(groupId, bytes, freeBytes - keptBytes - otherBytes, nowNanos);
    }

    public synchronized void releaseReservation(long groupId) {
        reservations.remove(groupId);
    }

    /** Returns true if a second copy of a state fits, for as long as it takes to replace the first. */
    public boolean canDuplicate(long bytes) {
        MemoryPlan current = plan;
        return bytes <= current.getSpareBytes() / 2;
    }

    /**
     * Reserves memory for a private copy of the state of {@code groupId}, at least {@code minBytes}, until {@link #releaseCopy}. Returns the refusal,
     * or null.
     */
    public synchronized @Nullable String reserveCopy(long copyId, long groupId, long minBytes, long nowNanos) {
        update(nowNanos);
        ReplicaAccount account = accounts.get(groupId);
        long bytes = Math.max(minBytes, account == null ? 0 : account.usage.getSnapshotBytes());
        if (bytes > Math.min(plan.getLimitBytes() - plan.getUsedBytes(), plan.getSpareBytes())) {
            return ResourceBudget.describeRefusal(MEMORY, nodeName, plan.getUsedBytes(), plan.getLimitBytes())
                    + ", required=" + bytes;
        }
        copyBytesById.put(copyId, bytes);
        update(nowNanos);
        return null;
    }

    public synchronized void shrinkCopy(long copyId, long freedBytes) {
        copyBytesById.computeIfPresent(copyId, (_, bytes) -> Math.max(0, bytes - freedBytes));
    }

    public synchronized void releaseCopy(long copyId) {
        copyBytesById.remove(copyId);
    }

    private boolean tryReserve(long groupId, long bytes, long freeBytes, long nowNanos) {
        ReplicaAccount account = accounts.get(groupId);
        Reservation previous = reservations.get(groupId);
        long reservedBytes = previous == null ? 0 : previous.bytes();
        long addedBytes = bytes - Math.max(reservedBytes, account == null ? 0 : account.usage.getSnapshotBytes());
        if (addedBytes > Math.max(0, freeBytes)) {
            return false;
        }
        reservations.put(groupId, new Reservation(Math.max(bytes, reservedBytes), nowNanos + RESERVATION_NANOS));
        if (addedBytes > 0) {
            update(nowNanos);
        }
        return true;
    }

    /** Called at {@link #UPDATE_INTERVAL_NANOS}. */
    public synchronized void update(long nowNanos) {
        reservations.values().removeIf(reservation -> nowNanos - reservation.expiryNanos() >= 0);
        long largestSnapshotBytes = accounts.values().stream()
                .mapToLong(account -> account.usage.getSnapshotBytes())
                .max()
                .orElse(0);
        ReplicaUsage usage = sumUsage();
        long correctionBytes = budget.updateCorrection(usage.getTotalBytes(), nowNanos);
        plan = new MemoryPlan(
                budget.getLimits().heapBytes(),
                usage.add(new ReplicaUsage(correctionBytes, 0, 0, 0)),
                disk.getLogLimitBytes(largestSnapshotBytes));
        unmeasuredBytes = accounts.values().stream()
                .mapToLong(account -> account.unmeasuredBytes)
                .sum();
        receivedBytes.set(0);
        if (report.getWindowBytes() > 0) {
            windowOpenNanos = nowNanos;
        }
        lacksDiskSpace = accounts.values().stream().anyMatch(account -> account.lacksDiskSpace);
        boolean isLogStalled =
                plan.exceedsLogLimit() && (cannotFreeLog || nowNanos - windowOpenNanos >= MAX_LOG_STALL_NANOS);
        cannotFreeLog = isThrottling() && (lacksDiskSpace || isLogStalled);
        logLimits = computeLogLimits(nowNanos - windowOpenNanos >= MAX_PINNED_STALL_NANOS);
        report = createReport();
        getMember(nodeName).setReport(report);
        budget.applyPlan(plan);
        ChunkPool.limitBytes(plan.getPoolLimitBytes());
        for (ReplicaAccount account : accounts.values()) {
            executedBytes += account.executedBytes.getAndSet(0);
        }
        if (executedBytes > announcedReport.getWindowBytes() / 4
                || isThrottling()
                || report.getPressure().getLevel()
                        != announcedReport.getPressure().getLevel()
                || differsTwofold(getFreeBytes(report), getFreeBytes(announcedReport))
                || differsTwofold(report.getWindowBytes(), announcedReport.getWindowBytes())
                || differsTwofold(report.getGroupHistoryBytes(), announcedReport.getGroupHistoryBytes())) {
            announcedReport = report;
            executedBytes = 0;
            reportVersion++;
        }
    }

    private static long getFreeBytes(CapacityReport capacity) {
        return Math.max(0, capacity.getLimitBytes() - capacity.getUsedBytes());
    }

    private static boolean differsTwofold(long first, long second) {
        return Math.max(first, second) > 2 * Math.min(first, second);
    }

    private ReplicaUsage sumUsage() {
        long otherBytes = budget.getConnections().getUsed() * NodeBudget.CONNECTION_BYTES
                + (long) accounts.size() * REPLICA_BYTES;
        for (Map.Entry<Long, Reservation> entry : reservations.entrySet()) {
            ReplicaAccount account = accounts.get(entry.getKey());
            otherBytes +=
                    Math.max(0, entry.getValue().bytes() - (account == null ? 0 : account.usage.getSnapshotBytes()));
        }
        for (long copyBytes : copyBytesById.values()) {
            otherBytes += copyBytes;
        }
        ReplicaUsage sum = new ReplicaUsage(
                otherBytes, 0, 0, storageQueueBytes + peerQueues.getUsed() + budget.getBorrowedBufferBytes());
        for (ReplicaAccount account : accounts.values()) {
            sum = sum.add(account.usage);
        }
        return sum;
    }

    /** Checkpoints begin at half the limit, since the logs grow while they are written, and with the largest logs. */
    private LogLimits computeLogLimits(boolean isStalled) {
        long startBytes = plan.getLogLimitBytes() / 2;
        if (plan.usage().logBytes() <= startBytes) {
            return LogLimits.UNLIMITED;
        }
        long largestBytes = 0;
        for (ReplicaAccount account : accounts.values()) {
            largestBytes = Math.max(largestBytes, account.usage.logBytes());
        }
        // The mean keeps one log that cannot be freed from exempting all others.
        long thresholdBytes = Math.min(largestBytes / 2, plan.usage().logBytes() / accounts.size());

        return new LogLimits(Math.max(1, thresholdBytes), isStalled ? 0 : 1 + startBytes / 2 / accounts.size());
    }

    private long getDiskLimitBytes() {
        return disk.getLimitBytes(plan.usage().getSnapshotBytes() + plan.usage().logBytes());
    }

    private CapacityReport createReport() {
        CapacityReport.Builder capacity = CapacityReport.newBuilder();
        if (getDiskLimitBytes() - disk.getUsedBytes() < plan.getLimitBytes() - plan.getUsedBytes()) {
            capacity.setResource(DISK).setUsedBytes(disk.getUsedBytes()).setLimitBytes(getDiskLimitBytes());
        } else {
            capacity.setResource(MEMORY).setUsedBytes(plan.getUsedBytes()).setLimitBytes(plan.getLimitBytes());
        }
        long freeBytes = capacity.getLimitBytes() - capacity.getUsedBytes();
        // Only memory limits the reserve: a full disk stops the node's acknowledgements, but not its process.
        long reserveBytes = plan.getFreeStateBytes() - freeBytes;
        Set<String> primaries = new HashSet<>();
        accounts.values().forEach(account -> primaries.add(account.primary));
        primaries.remove("");
        long windowBytes = plan.getWindowBytes(freeBytes);
        if (unmeasuredBytes > Math.max(0, plan.getLimitBytes() - plan.getUsedBytes())) {
            windowBytes = Math.min(windowBytes, plan.getLoadingWindowBytes());
        }
        int writerCount = Math.clamp(primaries.size(), 1, MAX_CONCURRENT_LARGE_WRITE_COUNT);
        return capacity.setReserveBytes(reserveBytes)
                .setPressure(MemoryPressure.newBuilder()
                        .setLevel(plan.getPressureLevel())
                        .setCannotFreeLog(cannotFreeLog)
                        .setLacksDiskSpace(lacksDiskSpace)
                        .setIsOvercommitted(plan.isOvercommitted())
                        .setAvailableWriteBytes(plan.getSpareBytes() / writerCount)
                        .setMaxWriteBytes(plan.getSettledSpareBytes() / writerCount)
                        .setRefusesEntries(accounts.values().stream().anyMatch(account -> account.refusesEntries)))
                .setWindowBytes(windowBytes / Math.max(1, primaries.size()))
                .setGroupHistoryBytes(computeGroupHistoryBytes())
                .build();
    }

    /** Returns the highest limit per group that keeps the sum within the node's limit. Small histories stay whole. */
    private long computeGroupHistoryBytes() {
        long[] sizes = accounts.values().stream()
                .mapToLong(account -> account.usage.historyBytes())
                .sorted()
                .toArray();
        long remainingBytes = plan.getHistoryLimitBytes();
        int index = 0;
        for (; index < sizes.length - 1 && sizes[index] <= remainingBytes / (sizes.length - index); index++) {
            remainingBytes -= sizes[index];
        }
        return remainingBytes / Math.max(1, sizes.length - index);
    }

    public synchronized List<ResourceUsage> describeResources() {
        List<ResourceUsage> resources = new ArrayList<>();
        resources.add(describeResource(MEMORY, plan.getUsedBytes(), plan.getLimitBytes()));
        resources.add(describeResource(DISK, disk.getUsedBytes(), getDiskLimitBytes()));
        resources.add(describeResource("history_bytes", plan.usage().historyBytes(), plan.getHistoryLimitBytes()));
        resources.add(describeResource("log_bytes", plan.usage().logBytes(), plan.getLogLimitBytes()));
        resources.add(
                describeResource(HEAP, plan.usage().getTotalBytes() + budget.getPoolBytes(), plan.getThrottleBytes()));
        for (ResourceBudget shared :
                List.of(budget.getBuffers(), budget.getSendBuffers(), peerQueues, budget.getConnections())) {
            resources.add(describeResource(shared.getResource(), shared.getUsed(), shared.getLimit()));
        }
        return resources;
    }

    private static ResourceUsage describeResource(String resource, long used, long limit) {
        return ResourceUsage.newBuilder()
                .setResource(resource)
                .setUsed(used)
                .setLimit(limit)
                .build();
    }
}
