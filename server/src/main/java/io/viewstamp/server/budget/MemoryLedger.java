package io.viewstamp.server.budget;

import com.google.protobuf.ByteString;
import io.viewstamp.collections.ChunkPool;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.protocol.ResourceUsage;
import io.viewstamp.replication.ReceiveWindow;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sums the usage of a node's replicas as they report it, grants reservations, and derives the node's receive window and
 * the limits of histories and logs. No method visits an account whose log and history are small. It belongs to one run of
 * the node. Thread-safe.
 */
public final class MemoryLedger {
    public static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Smaller changes of an account may be reported late, and smaller logs and histories are never shortened for memory. */
    public static final int GRANULARITY_BYTES = 8 * 1024;

    /** The resource for which writes wait: all accounted memory. */
    public static final String HEAP = "heap_bytes";

    private static final String MEMORY = "memory_bytes";
    private static final String DISK = "disk_bytes";
    private static final long PLACEMENT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Placement leaves this fraction of the memory limit free, so that a repair does not end a node's writes. */
    private static final int PLACEMENT_MARGIN_DIVISOR = 20;

    /** Beyond what it needs, an allocation gets at most this fraction of the free memory. */
    private static final int HEADROOM_DIVISOR = 4;

    /** The old history of all groups takes at most this fraction of the budget for unpinned history. */
    private static final int OLD_HISTORY_DIVISOR = 4;

    /** The heap of an empty replica, with its entries in the gossip and the catalog. */
    private static final int REPLICA_BYTES = 48 * 1024;

    /** When the window has not been open for this long, transfers lose their logs, and the node gives up its primaries. */
    private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long LASTING_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Placement(long bytes, long expiryNanos) {}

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
    private final long unpinnedHistoryBytes;
    private final long segmentBytes;
    private final ResourceBudget peerQueues;
    private final Map<String, MemberCapacity> members = new ConcurrentHashMap<>();
    private final Map<Long, ReplicaAccount> accounts = new HashMap<>();

    /** The accounts whose log or history has at least {@link #GRANULARITY_BYTES}. */
    private final Set<ReplicaAccount> largeAccounts = new LinkedHashSet<>();

    private final Map<Long, Placement> placements = new HashMap<>();
    private final Map<Long, Long> copyBytesById = new HashMap<>();
    private final HistorySizes historySizes = new HistorySizes();
    private final ReportBuilder reportBuilder = new ReportBuilder();
    private final DiskReservations diskReservations = new DiskReservations();

    /** Of the accounts, their reservations and the copies. */
    private ReplicaUsage replicaUsage = ReplicaUsage.NONE;

    /** Of connections, queues and placements, at the last {@link #update}. */
    private ReplicaUsage otherUsage = ReplicaUsage.NONE;

    /** The sum of the accounts' states. */
    private long accountStateBytes;

    /** The accounts whose stored state is being loaded after a restart. */
    private int restartingAccountCount;

    /** What those states took in the previous run, and have been granted since. */
    private long restartBytes;

    private long correctionBytes;
    private DiskSpace disk = DiskSpace.UNLIMITED;

    private int lackingDiskSpaceCount;
    private long windowOpenNanos;
    private volatile long storageQueueBytes;
    private volatile MemoryPlan plan;
    private volatile ReceiveWindow window = ReceiveWindow.OPEN;
    private volatile LogLimits logLimits = LogLimits.UNLIMITED;
    private volatile HistoryLimits historyLimits;
    private volatile List<Long> excessGroupIds = List.of();
    private volatile long narrowedNanos;

    /**
     * Creates a ledger without accounts.
     *
     * @param unpinnedHistoryBytes for the history that no reader has pinned, which is also in checkpoints and transfers
     * @param segmentBytes the size of a WAL segment
     */
    public MemoryLedger(String nodeName, NodeBudget budget, long unpinnedHistoryBytes, long segmentBytes) {
        this.nodeName = nodeName;
        this.budget = budget;
        this.unpinnedHistoryBytes = unpinnedHistoryBytes;
        this.segmentBytes = segmentBytes;
        peerQueues = new ResourceBudget(
                "peer_queue_bytes", nodeName, Math.ceilDiv(budget.getLimits().bufferBytes(), 4));
        plan = new MemoryPlan(budget.getLimits().heapBytes(), ReplicaUsage.NONE, Long.MAX_VALUE);
        historyLimits = computeHistoryLimits();
        publishReport();
    }

    public synchronized ReplicaAccount openAccount(long groupId) {
        closeAccount(groupId);
        ReplicaAccount account = new ReplicaAccount(groupId);
        accounts.put(groupId, account);
        addStateBytes(REPLICA_BYTES);
        return account;
    }

    public synchronized void closeAccount(long groupId) {
        ReplicaAccount account = accounts.remove(groupId);
        if (account != null) {
            setRestarting(account, false);
            setUsage(account, ReplicaUsage.NONE);
            setLacksDiskSpace(account, false);
            account.isClosed = true;
            placements.remove(groupId);
            addLoadingBytes(-account.reservedBytes);
            addStateBytes(-REPLICA_BYTES);
        }
    }

    public synchronized void setUsage(ReplicaAccount account, ReplicaUsage usage) {
        if (account.isClosed) {
            return;
        }
        replicaUsage = replicaUsage.add(usage.add(account.usage, -1), 1);
        accountStateBytes += usage.stateBytes() - account.usage.stateBytes();
        historySizes.countHistory(account.usage.historyBytes(), -1);
        historySizes.countHistory(usage.historyBytes(), 1);
        diskReservations.addLogBytes(Math.max(0, usage.logBytes() - account.usage.logBytes()));
        account.usage = usage;
        if (Math.max(usage.logBytes(), usage.historyBytes()) >= GRANULARITY_BYTES) {
            largeAccounts.add(account);
        } else {
            largeAccounts.remove(account);
        }
        updatePlan();
        // A burst can fill the logs of a nearly full node between two updates.
        if (logLimits.equals(LogLimits.UNLIMITED) && replicaUsage.logBytes() > getCheckpointStartBytes()) {
            logLimits = computeLogLimits();
            findExcessGroups();
        }
    }

    /** Tells whether the next checkpoint of {@code account} exceeds the free disk space. */
    public synchronized void setLacksDiskSpace(ReplicaAccount account, boolean lacksDiskSpace) {
        if (!account.isClosed && account.lacksDiskSpace != lacksDiskSpace) {
            account.lacksDiskSpace = lacksDiskSpace;
            lackingDiskSpaceCount += lacksDiskSpace ? 1 : -1;
        }
    }

    private void addStateBytes(long bytes) {
        replicaUsage = replicaUsage.add(ReplicaUsage.ofState(bytes), 1);
        updatePlan();
    }

    private void addLoadingBytes(long bytes) {
        replicaUsage = replicaUsage.add(ReplicaUsage.ofLoadingState(bytes), 1);
        updatePlan();
    }

    /** Sets the result of {@link #getExpectedStateBytes} in the previous run. */
    synchronized void setRestartBytes(long bytes) {
        restartBytes = bytes;
    }

    /** Tells whether {@code account} is loading its stored state after a restart. */
    public synchronized void setRestarting(ReplicaAccount account, boolean isRestarting) {
        if (!account.isClosed && account.isRestarting != isRestarting) {
            account.isRestarting = isRestarting;
            restartingAccountCount += isRestarting ? 1 : -1;
            restartBytes -= isRestarting ? 0 : account.usage.stateBytes();
            updatePlan();
        }
    }

    /** Returns the heap that the states of all accounts take once the stored ones are loaded. */
    synchronized long getExpectedStateBytes() {
        return accountStateBytes
                + (restartingAccountCount == 0 ? 0 : Math.max(0, restartBytes - replicaUsage.loadingBytes()));
    }

    long getHeapBytes() {
        return budget.getLimits().heapBytes();
    }

    private void updatePlan() {
        ReplicaUsage usage = replicaUsage
                .add(otherUsage, 1)
                .add(ReplicaUsage.ofState(correctionBytes), 1)
                .add(ReplicaUsage.ofKeptState(getExpectedStateBytes() - accountStateBytes), 1);
        plan = new MemoryPlan(
                budget.getLimits().heapBytes(), usage, disk.getLogLimitBytes(replicaUsage.getSnapshotBytes()));
        window = plan.getReceiveWindow()
                .narrowTo(disk.getReceiveWindow(segmentBytes, diskReservations.getUnmeasuredBytes()));
    }

    /** Adds to the state of {@code account} as much of {@code demand} as the node has room for. */
    public synchronized Reservation reserveState(ReplicaAccount account, Demand demand) {
        long minAddedBytes = Math.max(0, demand.minBytes() - demand.currentBytes());
        long freeBytes = Math.min(plan.getLimitBytes() - plan.getUsedBytes(), getFreeDiskBytes());
        String shortage = "";
        if (minAddedBytes > freeBytes) {
            CapacityReport.Builder resource = describeScarcestResource();
            shortage = ResourceBudget.describeRefusal(
                    resource.getResource(), nodeName, resource.getUsedBytes(), resource.getLimitBytes());
            freeBytes = plan.getFreeReserveBytes();
            if (!demand.mayUseReserve() || minAddedBytes > freeBytes) {
                return new Reservation(0, shortage);
            }
        }
        long addedBytes = Math.clamp(
                demand.preferredBytes() - demand.currentBytes(),
                minAddedBytes,
                minAddedBytes + (freeBytes - minAddedBytes) / HEADROOM_DIVISOR);
        if (account.isRestarting) {
            restartBytes += addedBytes;
            updatePlan();
        } else {
            setUsage(account, account.usage.add(ReplicaUsage.ofState(addedBytes), 1));
        }
        return new Reservation(demand.currentBytes() + addedBytes, shortage);
    }

    /** Returns how much state and history a load may add beside all else in the heap. Negative if it must be abandoned. */
    public synchronized long getLoadableBytes() {
        return plan.getMaxTotalBytes() - plan.usage().getTotalBytes();
    }

    /** Returns the size of the largest further state, without its history, that the node would load. */
    public synchronized long getLoadableStateBytes() {
        return plan.getLoadLimitBytes() - replicaUsage.getResidentBytes();
    }

    /** Returns true if the node cannot keep its loaded states and a further one of {@code addedBytes}. */
    public synchronized boolean exceedsUnloadLimit(long addedBytes) {
        return replicaUsage.getResidentBytes() + addedBytes > plan.getUnloadLimitBytes();
    }

    /** Returns true if a restart could not load the states with their histories and logs, or the histories exceed any state. */
    public synchronized boolean exceedsRestartLimit() {
        return replicaUsage.historyBytes() > plan.getUnloadLimitBytes()
                || replicaUsage.getTotalBytes() - replicaUsage.transientBytes() - replicaUsage.loadingBytes()
                        > plan.getMaxTotalBytes();
    }

    public HeapReservation createReservation(ReplicaAccount account) {
        return new HeapReservation(this, account);
    }

    synchronized boolean tryGrowReservation(HeapReservation reservation, long totalBytes) {
        long addedBytes = Math.max(0, totalBytes - reservation.bytes);
        if (reservation.isReleased
                || reservation.account.isClosed
                || (totalBytes > GRANULARITY_BYTES && addedBytes > getLoadableBytes())) {
            return false;
        }
        reservation.bytes += addedBytes;
        reservation.account.reservedBytes += addedBytes;
        addLoadingBytes(addedBytes);
        return true;
    }

    synchronized void releaseReservation(HeapReservation reservation) {
        if (!reservation.isReleased && !reservation.account.isClosed) {
            reservation.account.reservedBytes -= reservation.bytes;
            addLoadingBytes(-reservation.bytes);
        }
        reservation.isReleased = true;
    }

    /** Returns the heap that can be added before writes wait. */
    public long getSpareBytes() {
        return plan.getSpareBytes();
    }

    public ReceiveWindow getReceiveWindow() {
        return window;
    }

    /** Returns true if the disk still has room for deletions after its files have grown by {@code addedBytes}. */
    public synchronized boolean keepsDiskReserve(long addedBytes) {
        return disk.getReceiveWindow(segmentBytes, diskReservations.getUnmeasuredBytes() + addedBytes)
                != ReceiveWindow.CLOSED;
    }

    /** Returns true if the window has not been open for a while, because checkpoints lack disk space or are too slow. */
    public boolean cannotFreeLog() {
        return narrowedNanos >= MAX_STALL_NANOS;
    }

    /** Returns true if that has lasted so long that even idle groups should have their primaries elsewhere. */
    public boolean hasLastingStall() {
        return narrowedNanos >= LASTING_STALL_NANOS;
    }

    /** Returns true if the window is closed for lack of memory, and has been narrow for a while. */
    public boolean isHeapExhausted() {
        return cannotFreeLog() && plan.getReceiveWindow() == ReceiveWindow.CLOSED;
    }

    public LogLimits getLogLimits() {
        return logLimits;
    }

    /** Returns the limits for one group on this node. */
    public HistoryLimits getHistoryLimits() {
        return historyLimits;
    }

    /** Returns the groups that may need a checkpoint or a compaction although they have no work. Usually empty. */
    public List<Long> getExcessGroupIds() {
        return excessGroupIds;
    }

    /** Returns the capacity of any node, including this one. */
    public MemberCapacity getMember(String node) {
        return members.computeIfAbsent(node, _ -> new MemberCapacity());
    }

    /** Sets the report from a heartbeat. Throws {@link IllegalArgumentException} if it is malformed. */
    public void decodeMemberReport(String node, ByteString report) {
        MemberCapacity member = getMember(node);
        long previousBytes = member.getReport().getGroupHistoryBytes();
        member.decodeReport(report);
        if (member.getReport().getGroupHistoryBytes() < previousBytes) {
            findExcessGroups();
        }
    }

    public void setMemberReachable(String node, boolean isReachable) {
        getMember(node).setReachable(isReachable);
        findExcessGroups();
    }

    /** Returns the heap for messages that wait for a connection to another node. */
    public ResourceBudget getPeerQueues() {
        return peerQueues;
    }

    public DiskReservations getDiskReservations() {
        return diskReservations;
    }

    public synchronized void setDiskSpace(DiskSpace space) {
        disk = space;
    }

    /** Sets the size of the writes that wait for the WAL. */
    public void setStorageQueueBytes(long bytes) {
        storageQueueBytes = bytes;
    }

    /** Returns the refusal of a further stream, or null if it leaves more than {@code spareBytes} for others. */
    public @Nullable String findStreamShortage(boolean isResumed, long spareBytes) {
        MemoryPlan current = plan;
        return current.getFreeClientBytes(isResumed) > spareBytes
                ? null
                : ResourceBudget.describeRefusal(MEMORY, nodeName, current.getUsedBytes(), current.getLimitBytes());
    }

    public CapacityReport getReport() {
        return getMember(nodeName).getReport();
    }

    /** Changes when the other members need the report before the next periodic heartbeat. */
    public synchronized long getReportVersion() {
        return reportBuilder.getVersion();
    }

    public long getUsedBytes() {
        return plan.getUsedBytes();
    }

    /** Returns the size of the largest replica that placement may add. */
    public synchronized long getFreeReplicaBytes() {
        long memoryBytes = plan.getLimitBytes() - plan.getLimitBytes() / PLACEMENT_MARGIN_DIVISOR - plan.getUsedBytes();
        return Math.max(0, Math.min(memoryBytes, getFreeDiskBytes()));
    }

    /** Reserves {@code bytes} for a new replica, unless it would not fit. A repeated call renews the reservation. */
    public synchronized boolean tryReserveReplica(long groupId, long bytes, long nowNanos) {
        Placement previous = placements.get(groupId);
        long reservedBytes = previous == null ? 0 : previous.bytes();
        if (bytes - Math.max(reservedBytes, getHeldBytes(groupId)) > getFreeReplicaBytes()) {
            return false;
        }
        placements.put(groupId, new Placement(Math.max(bytes, reservedBytes), nowNanos + PLACEMENT_NANOS));
        measureOtherUsage();
        return true;
    }

    private long getHeldBytes(long groupId) {
        ReplicaAccount account = accounts.get(groupId);
        return account == null ? 0 : account.usage.getSnapshotBytes() + account.reservedBytes;
    }

    /**
     * Reserves memory for a private copy of the state of {@code groupId} without its history, at least {@code minBytes},
     * until {@link #releaseCopy}. Returns the refusal, or null.
     */
    public synchronized @Nullable String reserveCopy(long copyId, long groupId, long minBytes) {
        ReplicaAccount account = accounts.get(groupId);
        long bytes = Math.max(minBytes, account == null ? 0 : account.usage.stateBytes());
        if (bytes > Math.min(plan.getLimitBytes() - plan.getUsedBytes(), plan.getSpareBytes())) {
            return ResourceBudget.describeRefusal(MEMORY, nodeName, plan.getUsedBytes(), plan.getLimitBytes())
                    + ", required=" + bytes;
        }
        releaseCopy(copyId);
        copyBytesById.put(copyId, bytes);
        addStateBytes(bytes);
        return null;
    }

    public synchronized void shrinkCopy(long copyId, long freedBytes) {
        long bytes = Math.min(freedBytes, copyBytesById.getOrDefault(copyId, 0L));
        copyBytesById.computeIfPresent(copyId, (_, reservedBytes) -> reservedBytes - bytes);
        addStateBytes(-bytes);
    }

    public synchronized void releaseCopy(long copyId) {
        shrinkCopy(copyId, Long.MAX_VALUE);
        copyBytesById.remove(copyId);
    }

    /** Called at {@link #UPDATE_INTERVAL_NANOS}. */
    public synchronized void update(long nowNanos) {
        placements.values().removeIf(placement -> nowNanos - placement.expiryNanos() >= 0);
        restartBytes = restartingAccountCount == 0 ? 0 : restartBytes;
        correctionBytes = budget.updateCorrection(plan.usage().getTotalBytes() - correctionBytes, nowNanos);
        measureOtherUsage();
        if (window == ReceiveWindow.OPEN || windowOpenNanos == 0) {
            windowOpenNanos = nowNanos;
        }
        narrowedNanos = nowNanos - windowOpenNanos;
        logLimits = computeLogLimits();
        historyLimits = computeHistoryLimits();
        publishReport();
        findExcessGroups();
        budget.applyPlan(plan);
        ChunkPool.limitBytes(plan.getPoolLimitBytes());
    }

    private void measureOtherUsage() {
        long stateBytes = budget.getConnections().getUsed() * NodeBudget.CONNECTION_BYTES;
        for (Map.Entry<Long, Placement> entry : placements.entrySet()) {
            stateBytes += Math.max(0, entry.getValue().bytes() - getHeldBytes(entry.getKey()));
        }
        otherUsage = new ReplicaUsage(
                stateBytes, 0, 0, 0, storageQueueBytes + peerQueues.getUsed() + budget.getBorrowedBufferBytes());
        updatePlan();
    }

    /** Checkpoints begin at half the limit, since the logs grow while they are written. */
    private long getCheckpointStartBytes() {
        return plan.getLogLimitBytes() / 2;
    }

    /** Checkpoints begin with the largest logs. */
    private LogLimits computeLogLimits() {
        long startBytes = getCheckpointStartBytes();
        if (replicaUsage.logBytes() <= startBytes && window == ReceiveWindow.OPEN) {
            return LogLimits.UNLIMITED;
        }
        long largestBytes = largeAccounts.stream()
                .mapToLong(account -> account.usage.logBytes())
                .max()
                .orElse(0);
        int accountCount = Math.max(1, largeAccounts.size());
        // The mean keeps one log that cannot be freed from exempting all others.
        long thresholdBytes = Math.min(largestBytes / 2, replicaUsage.logBytes() / accountCount);
        // The threshold lasts until the next update, so that of an overlong log would permit a still longer one.
        thresholdBytes = Math.min(thresholdBytes, startBytes);
        return new LogLimits(
                Math.max(GRANULARITY_BYTES, thresholdBytes), cannotFreeLog() ? 0 : 1 + startBytes / 2 / accountCount);
    }

    private HistoryLimits computeHistoryLimits() {
        long unpinnedBytes = Math.min(unpinnedHistoryBytes, plan.getHistoryLimitBytes());
        return new HistoryLimits(
                unpinnedBytes / OLD_HISTORY_DIVISOR / Math.max(1, accounts.size()),
                historySizes.computeLimitBytes(unpinnedBytes),
                Math.max(GRANULARITY_BYTES, historySizes.computeLimitBytes(plan.getHistoryLimitBytes())));
    }

    private synchronized void findExcessGroups() {
        long historyLimitBytes = members.values().stream()
                .mapToLong(member -> member.getReport().getGroupHistoryBytes())
                .reduce(Long.MAX_VALUE, Math::min);
        long checkpointBytes = logLimits.checkpointBytes();
        excessGroupIds = logLimits.equals(LogLimits.UNLIMITED) && historySizes.getMaxBytes() <= historyLimitBytes
                ? List.of()
                : largeAccounts.stream()
                        .filter(account -> account.usage.logBytes() >= checkpointBytes
                                || account.usage.historyBytes() > historyLimitBytes)
                        .map(account -> account.groupId)
                        .toList();
    }

    private long getDiskLimitBytes() {
        return disk.getLimitBytes(replicaUsage.getSnapshotBytes() + replicaUsage.logBytes());
    }

    /** A byte of state takes one on the disk, and as much again is kept free. */
    private long getFreeDiskBytes() {
        return Math.floorDiv(getDiskLimitBytes() - disk.getUsedBytes(), 2);
    }

    private CapacityReport.Builder describeScarcestResource() {
        return getFreeDiskBytes() < plan.getLimitBytes() - plan.getUsedBytes()
                ? CapacityReport.newBuilder()
                        .setResource(DISK)
                        .setUsedBytes(disk.getUsedBytes())
                        .setLimitBytes(getDiskLimitBytes())
                : CapacityReport.newBuilder()
                        .setResource(MEMORY)
                        .setUsedBytes(plan.getUsedBytes())
                        .setLimitBytes(plan.getLimitBytes());
    }

    private void publishReport() {
        CapacityReport.Builder report = describeScarcestResource()
                .setGroupHistoryBytes(historyLimits.pinnedBytes())
                .setIsRestarting(restartingAccountCount > 0);
        report.getPressureBuilder()
                .setCannotFreeLog(cannotFreeLog())
                .setLacksDiskSpace(
                        lackingDiskSpaceCount > 0 || disk.getReceiveWindow(segmentBytes, 0) != ReceiveWindow.OPEN);
        getMember(nodeName).setReport(reportBuilder.buildReport(report, plan, window));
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
