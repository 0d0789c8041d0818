package io.viewstamp.protocol;

/** The constants of release tickets, which {@code AcquireTicketRequest} describes. */
public final class ReleaseTickets {
    /** The {@code release_barrier} of a first attempt, which waits for every ticket that exists when it arrives. */
    public static final long INITIAL_BARRIER = 1;

    public static final int MAX_LIFETIME_MILLIS = 4000;

    private ReleaseTickets() {}
}
