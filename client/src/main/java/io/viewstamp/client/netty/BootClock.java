package io.viewstamp.client.netty;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * {@link System#nanoTime} plus the time for which the host has been suspended, like Linux's CLOCK_BOOTTIME, which
 * Java 17 cannot call. Thread-safe.
 *
 * <p>A suspension moves the wall clock relative to the monotonic clock, which each reading checks. Only then is
 * /proc/uptime read, to distinguish a suspension from a step of the wall clock. Without that file, every forward step
 * counts as a suspension. See journal/decisions/client-leadership.md.
 */
final class BootClock {
    /** Exceeds the resolution of /proc/uptime, 10 ms. Shorter suspensions count once their sum exceeds it. */
    private static final long TOLERANCE_NANOS = 20_000_000;

    private static final long MAX_SAMPLE_NANOS = 2_000_000;
    private static final int MAX_SAMPLE_ATTEMPTS = 10;

    static final BootClock SYSTEM =
            new BootClock(System::nanoTime, System::currentTimeMillis, BootClock::readUptimeNanos);

    /** The wall clock and the uptime, each minus the monotonic clock. */
    private record Offsets(long wallNanos, OptionalLong uptimeNanos) {}

    private record State(Offsets offsets, long suspendedNanos) {}

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMillis;
    private final Supplier<OptionalLong> uptimeNanos;
    private volatile State state;

    BootClock(LongSupplier monotonicNanos, LongSupplier wallMillis, Supplier<OptionalLong> uptimeNanos) {
        this.monotonicNanos = monotonicNanos;
        this.wallMillis = wallMillis;
        this.uptimeNanos = uptimeNanos;
        this.state = new State(sampleOffsets(), 0);
    }

    long getNanos() {
        long nowNanos = monotonicNanos.getAsLong();
        return nowNanos + getSuspendedNanos(nowNanos);
    }

    /** Returns the sum of all suspensions since this clock was created. */
    long getSuspendedNanos() {
        return getSuspendedNanos(monotonicNanos.getAsLong());
    }

    private long getSuspendedNanos(long nowNanos) {
        State current = state;
        return (hasWallClockMoved(current, getWallNanos() - nowNanos) ? updateState() : current).suspendedNanos();
    }

    private synchronized State updateState() {
        State current = state;
        Offsets before = current.offsets();
        Offsets after = sampleOffsets();
        if (hasWallClockMoved(current, after.wallNanos())) {
            long addedNanos = before.uptimeNanos().isPresent()
                            && after.uptimeNanos().isPresent()
                    ? after.uptimeNanos().getAsLong() - before.uptimeNanos().getAsLong()
                    : after.wallNanos() - before.wallNanos();
            state = new State(after, current.suspendedNanos() + Math.max(0, addedNanos));
        }
        return state;
    }

    private static boolean hasWallClockMoved(State reference, long wallOffsetNanos) {
        return Math.abs(wallOffsetNanos - reference.offsets().wallNanos()) > TOLERANCE_NANOS;
    }

    /** Repeats the readings if this thread was paused, or the host suspended, between them. */
    private Offsets sampleOffsets() {
        for (int attempt = 1; ; attempt++) {
            long wallNanos = getWallNanos();
            OptionalLong uptime = uptimeNanos.get();
            long nowNanos = monotonicNanos.getAsLong();
            if (Math.abs(getWallNanos() - wallNanos) <= MAX_SAMPLE_NANOS || attempt == MAX_SAMPLE_ATTEMPTS) {
                return new Offsets(
                        wallNanos - nowNanos,
                        uptime.isPresent() ? OptionalLong.of(uptime.getAsLong() - nowNanos) : uptime);
            }
        }
    }

    private long getWallNanos() {
        return TimeUnit.MILLISECONDS.toNanos(wallMillis.getAsLong());
    }

    /** Uses a stream, because a channel fails on an interrupted thread. */
    static OptionalLong readUptimeNanos() {
        try (InputStream input = new FileInputStream("/proc/uptime")) {
            String seconds = new String(input.readNBytes(64), StandardCharsets.US_ASCII).split(" ", 2)[0];
            return OptionalLong.of(new BigDecimal(seconds).movePointRight(9).longValue());
        } catch (IOException | NumberFormatException e) {
            return OptionalLong.empty();
        }
    }
}
