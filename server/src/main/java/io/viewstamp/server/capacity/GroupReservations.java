package io.viewstamp.server.capacity;

import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ResourceBudget;
import io.viewstamp.server.budget.CapacityReport;
import io.viewstamp.server.budget.MemberCapacity;
import io.viewstamp.server.budget.MemoryLedger;
import io.viewstamp.server.budget.MemoryPressure;
import io.viewstamp.server.transport.ReservationRequest;
import io.viewstamp.server.transport.ReservationResponse;
import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.HistoryLimits;
import io.viewstamp.statemachine.MemoryReserver;
import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;
import io.viewstamp.statemachine.NamespaceOptions;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reserves the increases of a group's allocation on its members. The primary asks each reachable member that has little
 * room. One that it has not asked, or that has not answered, takes the memory when it executes the allocation, or else
 * unloads its state.
 */
public final class GroupReservations implements MemoryReserver {
    /** A member that answers later is not waited for again until it has answered. */
    private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int SPARE_TO_DOWNLOAD_RATIO = 8;

    /** A write is in the log, the queue of the WAL, the state and the history, and the primaries of four nodes share the room. */
    private static final int ROOM_TO_BACKLOG_RATIO = 16;

    private final MemoryLedger ledger;
    private final GroupMemory memory;
    private final CapacityHost host;
    private final Set<String> awaitedMembers = new HashSet<>(0);
    private final Set<String> silentMembers = new HashSet<>(0);
    private Reservation answer = new Reservation(0, "");
    private long requestId;
    private long requestNanos;

    /** The requests of different processes must not share a {@code firstRequestId}. */
    public GroupReservations(MemoryLedger ledger, GroupMemory memory, CapacityHost host, long firstRequestId) {
        this.ledger = ledger;
        this.memory = memory;
        this.host = host;
        this.requestId = firstRequestId;
    }

    @Override
    public void requestReservation(Demand demand) {
        requestId++;
        requestNanos = host.getNanoTime();
        awaitedMembers.clear();
        answer = memory.reserveState(demand);
        answer = new Reservation(Math.min(answer.bytes(), demand.preferredBytes()), answer.shortage());
        for (String member : host.getMembers()) {
            if (answer.bytes() >= demand.minBytes() && !member.equals(host.getNodeName()) && host.isReachable(member)) {
                askMember(member, demand);
            }
        }
    }

    private void askMember(String member, Demand demand) {
        MemberCapacity capacity = ledger.getMember(member);
        if (capacity.tryAllocateUnconfirmed(Math.max(0, answer.bytes() - demand.currentBytes()))) {
            return;
        }
        if (host.getNodeLevel(member) < FeatureLevel.MEMORY_ALLOCATIONS) {
            answer = answer.combineWith(answerFromReport(member, capacity, demand));
            return;
        }
        if (!silentMembers.contains(member)) {
            awaitedMembers.add(member);
        }
        host.sendServingMessage(
                member,
                ServingMessage.newBuilder()
                        .setReservationRequest(ReservationRequest.newBuilder()
                                .setId(requestId)
                                .setCurrentBytes(demand.currentBytes())
                                .setMinBytes(demand.minBytes())
                                .setPreferredBytes(answer.bytes())
                                .setMayUseReserve(demand.mayUseReserve())));
    }

    /** Release 0.3.0 reserves nothing, and drops the entries that it has no memory for. */
    private static Reservation answerFromReport(String member, MemberCapacity capacity, Demand demand) {
        CapacityReport report = capacity.getReport();
        long addedBytes = Math.max(0, demand.minBytes() - demand.currentBytes());
        long freeBytes = capacity.getFreeBytes();
        long grantedBytes = Math.max(demand.minBytes(), demand.currentBytes());
        if (addedBytes <= freeBytes) {
            return new Reservation(grantedBytes + (freeBytes - addedBytes) / 2, "");
        }
        return new Reservation(
                demand.mayUseReserve() && addedBytes <= freeBytes + report.getReserveBytes()
                        ? demand.preferredBytes()
                        : 0,
                ResourceBudget.describeRefusal(
                        report.getResource(), member, report.getUsedBytes(), report.getLimitBytes()));
    }

    @Override
    public @Nullable Reservation pollReservation() {
        awaitedMembers.removeIf(member -> !host.isReachable(member));
        if (answer.bytes() > 0 && !awaitedMembers.isEmpty()) {
            if (host.getNanoTime() - requestNanos < RESPONSE_TIMEOUT_NANOS) {
                return null;
            }
            silentMembers.addAll(awaitedMembers);
        }
        awaitedMembers.clear();
        memory.limitReservation(answer.bytes());
        return answer;
    }

    public void onRequest(String primary, ReservationRequest request) {
        Demand demand = new Demand(
                request.getCurrentBytes(),
                request.getMinBytes(),
                request.getPreferredBytes(),
                request.getMayUseReserve());
        Reservation reservation =
                host.hasLoadedState() ? memory.reserveState(demand) : memory.reserveAbsentState(demand);
        host.sendServingMessage(
                primary,
                ServingMessage.newBuilder()
                        .setReservationResponse(ReservationResponse.newBuilder()
                                .setId(request.getId())
                                .setBytes(reservation.bytes())
                                .setShortage(reservation.shortage())));
    }

    public void onResponse(String member, ReservationResponse response) {
        silentMembers.remove(member);
        if (response.getId() == requestId && awaitedMembers.remove(member)) {
            answer = answer.combineWith(new Reservation(response.getBytes(), response.getShortage()));
            host.requestFlush();
        }
    }

    @Override
    public boolean isMemoryShort(long addedBytes) {
        return host.getMembers().stream()
                .anyMatch(member -> ledger.getMember(member).getFreeBytes() < addedBytes);
    }

    @Override
    public long getMaxBacklogBytes() {
        long maxBytes = Long.MAX_VALUE;
        for (String member : host.getMembers()) {
            long roomBytes = ledger.getMember(member).getReport().getPressure().getMaxWriteBytes();
            maxBytes = roomBytes == 0 ? maxBytes : Math.min(maxBytes, roomBytes / ROOM_TO_BACKLOG_RATIO);
        }
        return maxBytes;
    }

    /** The chunks in flight occupy the heap of either node. */
    public long getDownloadWindowBytes(String source) {
        MemoryPressure pressure = ledger.getMember(source).getReport().getPressure();
        long sourceBytes = pressure.getMaxWriteBytes() == 0 ? Long.MAX_VALUE : pressure.getAvailableWriteBytes();
        return Math.min(ledger.getSpareBytes(), sourceBytes) / SPARE_TO_DOWNLOAD_RATIO;
    }

    /** The primary decides on compactions, but every member stores the history. */
    public HistoryLimits getHistoryLimits(NamespaceOptions options) {
        HistoryLimits own = ledger.getHistoryLimits();
        long maxBytes = own.pinnedBytes();
        boolean keepsDeletedKeys = true;
        for (String member : host.getMembers()) {
            MemberCapacity capacity = ledger.getMember(member);
            maxBytes = Math.min(maxBytes, capacity.getReport().getGroupHistoryBytes());
            keepsDeletedKeys &= !capacity.lacksSpareHeap();
        }
        maxBytes = Math.max(MemoryLedger.GRANULARITY_BYTES, maxBytes);
        long minBytes = options.getMinHistoryBytes();
        return new HistoryLimits(
                Math.min(maxBytes, Math.max(minBytes, own.oldBytes())),
                Math.min(maxBytes, Math.max(minBytes, own.recentBytes())),
                maxBytes,
                keepsDeletedKeys);
    }
}
