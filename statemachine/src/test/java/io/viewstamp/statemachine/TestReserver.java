package io.viewstamp.statemachine;

import io.viewstamp.statemachine.MemoryReserver.Demand;
import io.viewstamp.statemachine.MemoryReserver.Reservation;

/** Members whose room for the state ends at fixed sizes. */
public final class TestReserver implements MemoryReserver {
    static final String SHORTAGE = "n2 lacks memory_bytes";

    /** The members do not answer. */
    public boolean isSilent;

    public int requestCount;
    boolean isShort;
    long limitBytes = Long.MAX_VALUE;
    long reserveLimitBytes = Long.MAX_VALUE;
    private Demand demand;

    @Override
    public void requestReservation(Demand newDemand) {
        demand = newDemand;
        requestCount++;
    }

    @Override
    public Reservation pollReservation() {
        if (isSilent) {
            return null;
        } else if (limitBytes == Long.MAX_VALUE) {
            return UNLIMITED.pollReservation();
        } else if (Math.max(demand.minBytes(), demand.currentBytes()) <= limitBytes) {
            return new Reservation(Math.min(demand.preferredBytes(), limitBytes), "");
        }
        boolean fits = demand.mayUseReserve() && demand.minBytes() <= reserveLimitBytes;
        return new Reservation(fits ? Math.min(demand.preferredBytes(), reserveLimitBytes) : 0, SHORTAGE);
    }

    @Override
    public boolean isMemoryShort(long addedBytes) {
        return isShort;
    }
}
