package io.viewstamp.server.capacity;

/** The memory and the disk space of one replica, as its state machine uses them. */
public record GroupCapacity(GroupMemory memory, GroupReservations reservations, WriteGate gate) {}
