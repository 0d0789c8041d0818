package io.viewstamp.simulator.disk;

/** Unwinds the stack of a process that ended in the middle of a file operation. */
public final class SimulatedCrash extends Error {
    SimulatedCrash() {
        super("simulated crash", null, false, false);
    }
}
