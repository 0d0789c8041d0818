package io.viewstamp.simulator.runtime;

/** Thrown on purpose by a simulated application's listener. Unlike other logged exceptions, it does not fail the run. */
public final class InjectedListenerException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public InjectedListenerException(String message) {
        super(message, null, false, false);
    }
}
