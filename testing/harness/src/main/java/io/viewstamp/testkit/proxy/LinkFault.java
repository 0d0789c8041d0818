package io.viewstamp.testkit.proxy;

import java.time.Duration;

/**
 * What happens to the bytes that one party sends to another, on every connection between the two, whichever of
 * them opened it.
 *
 * @param delayNanos latency added to each byte
 * @param bytesPerSecond bandwidth shared by the link's connections; 0 for no limit
 */
public record LinkFault(Mode mode, long delayNanos, long bytesPerSecond) {
    public static final LinkFault NONE = new LinkFault(Mode.FORWARD, 0, 0);

    /** Like lost packets: data and the end of the stream stall, and arrive in order once the link heals. */
    public static final LinkFault DROP = new LinkFault(Mode.DROP, 0, 0);

    /** Resets existing connections, and each new one as soon as its source is known. */
    public static final LinkFault RESET = new LinkFault(Mode.RESET, 0, 0);

    public enum Mode {
        FORWARD,
        DROP,
        RESET
    }

    public LinkFault {
        if (delayNanos < 0 || bytesPerSecond < 0) {
            throw new IllegalArgumentException(
                    "delayNanos=" + delayNanos + " and bytesPerSecond=" + bytesPerSecond + " must not be negative");
        }
    }

    public static LinkFault ofDelay(Duration delay) {
        return new LinkFault(Mode.FORWARD, delay.toNanos(), 0);
    }

    public static LinkFault ofBandwidth(long bytesPerSecond) {
        return new LinkFault(Mode.FORWARD, 0, bytesPerSecond);
    }
}
