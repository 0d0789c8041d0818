package io.viewstamp.replication;

/** Notable protocol steps, for logs, metrics and the simulator's coverage counters. */
public enum ProtocolEvent {
    VIEW_CHANGE_STARTED
}
