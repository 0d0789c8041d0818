package io.viewstamp.simulator.runtime;

/**
 * The CPU time that the event loops of a process spend.
 *
 * @param systemCallNanos for each read and each write of a socket
 * @param frameNanos for each frame that is sent or received
 * @param byteNanos for each byte of such a frame
 */
public record CpuCosts(long systemCallNanos, long frameNanos, long byteNanos) {
    static final CpuCosts NONE = new CpuCosts(0, 0, 0);

    /** Returns the costs on a machine that is {@code slowdownFactor} times slower than a current server. */
    public static CpuCosts createScaled(long slowdownFactor) {
        return new CpuCosts(4_000 * slowdownFactor, 500 * slowdownFactor, 2 * slowdownFactor);
    }

    long getFrameNanos(int frameBytes) {
        return frameNanos + byteNanos * frameBytes;
    }
}
