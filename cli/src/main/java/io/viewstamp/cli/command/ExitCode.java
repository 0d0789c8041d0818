package io.viewstamp.cli.command;

import io.viewstamp.protocol.FailureCode;

/** The exit codes, on which scripts depend. */
public final class ExitCode {
    public static final int SUCCESS = 0;

    /** Not found, condition failed, already exists; also a node that cannot start or continue. */
    public static final int NEGATIVE = 1;

    public static final int USAGE = 2;

    /** Nothing was applied, and a retry may succeed. */
    public static final int UNAVAILABLE = 3;

    public static final int OUTCOME_UNKNOWN = 4;

    private ExitCode() {}

    public static int fromFailure(FailureCode code) {
        return switch (code) {
            case INVALID_ARGUMENT, LIMIT_EXCEEDED -> USAGE;
            case UNAVAILABLE, OVERLOADED, NOT_PRIMARY, OUT_OF_ORDER, CLIENT_EVICTED, HANDSHAKE_MISMATCH, UNSUPPORTED ->
                UNAVAILABLE;
            case OUTCOME_UNKNOWN, FAILURE_CODE_UNSPECIFIED, UNRECOGNIZED -> OUTCOME_UNKNOWN;
            default -> NEGATIVE;
        };
    }
}
