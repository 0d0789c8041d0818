package io.viewstamp.statemachine.tickets;

import io.viewstamp.protocol.AcquireTicketRequest;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FeatureLevel;
import io.viewstamp.protocol.ReleaseTickets;
import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.RequestException;
import io.viewstamp.statemachine.ServiceContext;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.keys.KeyStore;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The release tickets of one period as primary. They are not replicated, and no other period accepts them.
 *
 * <p>A request with a release_barrier waits only for the tickets that existed at its first attempt. A later ticket precedes a
 * later PING, so its release was not cancelled before the request began, and either order is correct. No request therefore
 * starves, and overlapping releases that began together hold their tickets together. The table queues nothing: it refuses a
 * request, and the client repeats it. journal/decisions/release-tickets.md has the proof and the alternatives.
 */
public final class TicketTable {
    /** Enough for the largest request, or for 8,000 releases of one key each. */
    private static final long MAX_TOTAL_BYTES = 4L << 20;

    private static final int MAX_REQUEST_ID_COUNT = 8192;
    private static final int MAX_RETRY_DELAY_MILLIS = 50;

    private static final Failure INVALID_TICKET = Failure.newBuilder()
            .setCode(FailureCode.FENCED)
            .setMessage("the release_ticket has expired, was used, or is from another primary")
            .build();

    private static final Failure CONFLICT = Failure.newBuilder()
            .setCode(FailureCode.FENCED)
            .setMessage("a key of the command may have been written since its confirmed_revision")
            .build();

    private final ServiceContext context;
    private final KeyStore keys;
    private final TicketIndex index;
    private final TicketIndex putIndex;
    private final long startRevision;
    private final Long2ObjectLinkedOpenHashMap<Ticket> ticketsByNumber = new Long2ObjectLinkedOpenHashMap<>(0);

    /** Outlasts the tickets, so that the late duplicate of a request gets no ticket that nobody would use. */
    private final Long2LongLinkedOpenHashMap numbersByRequestId = new Long2LongLinkedOpenHashMap(0);

    /** In the order of their log entries. */
    private final ArrayDeque<Ticket> usedTickets = new ArrayDeque<>(0);

    /** Random, so that no ticket or barrier of another period lies between it and {@link #lastNumber}. 0 before the first grant. */
    private long baseNumber;

    private long lastNumber;
    private long totalBytes;

    /** Null before the first write of an etcd call. */
    private @Nullable RecentWrites recentWrites;

    public TicketTable(ServiceContext context, KeyStore keys) {
        this.context = context;
        this.keys = keys;
        this.index = new TicketIndex(keys, ticket -> ticket.ranges);
        this.putIndex = new TicketIndex(keys, ticket -> ticket.putKeys);
        this.startRevision = keys.getRevision();
    }

    /**
     * Returns the number of the ticket for the acquire_ticket {@code request}. Its release is itself a later call, so the
     * request waits like a write.
     */
    public long grantTicket(Request request) {
        AcquireTicketRequest acquisition = request.getAcquireTicket();
        long grantedNumber = numbersByRequestId.get(acquisition.getRequestId());
        if (grantedNumber != 0) {
            return grantedNumber;
        }
        Failure refusal = findRefusal(request, false);
        if (refusal != null) {
            throw new RequestException(refusal);
        }
        if (baseNumber == 0) {
            baseNumber = context.getRandom().nextLong(ReleaseTickets.INITIAL_BARRIER + 1, Long.MAX_VALUE / 2);
            lastNumber = baseNumber;
        }
        Ticket ticket = new Ticket(lastNumber + 1, acquisition, context.getNanoTime());
        if (totalBytes + ticket.sizeBytes > MAX_TOTAL_BYTES) {
            throw new RequestException(createRefusal(
                    "the release tickets of the namespace have reached their limit of " + MAX_TOTAL_BYTES + " bytes",
                    resolveBarrier(request),
                    MAX_RETRY_DELAY_MILLIS));
        }
        lastNumber = ticket.number;
        totalBytes += ticket.sizeBytes;
        ticketsByNumber.put(ticket.number, ticket);
        index.addTicket(ticket);
        putIndex.addTicket(ticket);
        numbersByRequestId.put(acquisition.getRequestId(), ticket.number);
        if (numbersByRequestId.size() > MAX_REQUEST_ID_COUNT) {
            numbersByRequestId.removeFirstLong();
        }
        return ticket.number;
    }

    /** Ends the ticket with {@code number} if it is unused. */
    public void returnTicket(long number) {
        Ticket ticket = ticketsByNumber.get(number);
        if (ticket != null && ticket.isUnused()) {
            removeTicket(ticket);
        }
    }

    /** Call this after the read's quorum confirmation. Throws while a release of its keys may still execute. */
    public void checkRead(Request read) {
        Failure refusal = findRefusal(read, true);
        if (refusal != null) {
            throw new RequestException(refusal);
        }
        // A transaction may execute later than this check, and therefore has its own.
        if (read.hasRange() && keys.getEphemeralKeyCount() > 0) {
            KeyAdoptions.checkRead(keys, Footprint.fromRequest(read));
        }
    }

    /**
     * Returns the refusal of a write, or null if it may be appended now. A write without a barrier is native and never waits.
     * If it may acquire a lock, it ends the unused tickets for that key instead, so that their releases start again.
     */
    public @Nullable Failure admitWrite(ClientRequest write, int featureLevel) {
        long ticketNumber = write.releaseTicket();
        if (ticketNumber != 0 || write.releaseBarrier() != 0) {
            recentWrites = recentWrites == null ? new RecentWrites(keys, startRevision) : recentWrites;
            // A lower level has no ticket with which the write could be repeated.
            if (write.confirmedRevision() != 0
                    && featureLevel >= FeatureLevel.RELEASE_TICKETS
                    && recentWrites.hasConflict(write, write.confirmedRevision())) {
                return CONFLICT;
            }
        }
        if (ticketNumber != 0) {
            Ticket ticket = ticketsByNumber.get(ticketNumber);
            return ticket != null && ticket.isUnused() ? null : INVALID_TICKET;
        }
        if (ticketsByNumber.isEmpty()) {
            return null;
        }
        if (write.releaseBarrier() != 0) {
            return findRefusal(write.toMessage(), false);
        }
        if (!(write instanceof ClientRequest.Put put) || put.write().sessionId() != 0) {
            Footprint puts =
                    Footprint.fromEphemeralPuts(write.toMessage().getWrite().getCommand());
            for (Ticket ticket = index.findTicket(puts, Ticket::isUnused);
                    ticket != null;
                    ticket = index.findTicket(puts, Ticket::isUnused)) {
                removeTicket(ticket);
            }
        }
        return null;
    }

    /** Reports that an admitted {@code write} is in the log at {@code opNumber}. */
    public void onAppended(ClientRequest write, long opNumber) {
        Ticket ticket = ticketsByNumber.get(write.releaseTicket());
        if (ticket != null && ticket.isUnused()) {
            ticket.opNumber = opNumber;
            usedTickets.add(ticket);
            putIndex.removeTicket(ticket);
        }
        if (recentWrites != null) {
            recentWrites.onAppended(write, opNumber);
        }
    }

    public void onApplied(long opNumber) {
        while (!usedTickets.isEmpty() && usedTickets.getFirst().opNumber <= opNumber) {
            removeTicket(usedTickets.remove());
        }
        if (recentWrites != null) {
            recentWrites.onApplied(opNumber);
        }
    }

    /** Safety does not depend on the clock: a ticket is valid for exactly as long as it delays other requests. */
    public void expireTickets() {
        if (!ticketsByNumber.isEmpty()) {
            long nowNanos = context.getNanoTime();
            List<Ticket> expiredTickets = ticketsByNumber.values().stream()
                    .filter(ticket -> ticket.isUnused() && nowNanos - ticket.expiryNanos >= 0)
                    .toList();
            expiredTickets.forEach(this::removeTicket);
        }
    }

    public boolean isEmpty() {
        return ticketsByNumber.isEmpty();
    }

    private void removeTicket(Ticket ticket) {
        ticketsByNumber.remove(ticket.number);
        index.removeTicket(ticket);
        putIndex.removeTicket(ticket);
        totalBytes -= ticket.sizeBytes;
    }

    /** A read waits until a release has executed. A write waits only until it is appended, because the log then orders both. */
    private @Nullable Failure findRefusal(Request request, boolean isRead) {
        if (ticketsByNumber.isEmpty()) {
            return null;
        }
        long barrier = resolveBarrier(request);
        Footprint footprint = Footprint.fromRequest(request);
        Predicate<Ticket> isEarlier = other -> other.number <= barrier && (isRead || other.isUnused());
        Ticket ticket = index.findTicket(footprint, isEarlier);
        ticket = ticket != null || isRead ? ticket : putIndex.findTicket(footprint, isEarlier);
        if (ticket == null) {
            return null;
        }
        long ageMillis = TimeUnit.NANOSECONDS.toMillis(context.getNanoTime() - ticket.grantNanos);
        return createRefusal(
                "an earlier etcd call is changing a key or lease of this request, for up to "
                        + ReleaseTickets.MAX_LIFETIME_MILLIS + " ms",
                barrier,
                Math.clamp(ageMillis / 2, 1, MAX_RETRY_DELAY_MILLIS));
    }

    private long resolveBarrier(Request request) {
        long barrier = request.getReleaseBarrier();
        return barrier >= baseNumber && barrier <= lastNumber ? barrier : lastNumber;
    }

    private static Failure createRefusal(String message, long barrier, int retryDelayMillis) {
        return Failure.newBuilder()
                .setCode(FailureCode.FAILED_PRECONDITION)
                .setMessage(message)
                .setReleaseBarrier(barrier)
                .setRetryDelayMillis(retryDelayMillis)
                .build();
    }
}
