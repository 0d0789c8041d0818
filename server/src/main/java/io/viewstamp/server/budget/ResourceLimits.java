package io.viewstamp.server.budget;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * What one node may use.
 *
 * @param heapBytes the heap beyond that of an empty node
 * @param bufferBytes the heap for the requests and responses of clients; a full node has half as much
 * @param sendBufferBytes the direct memory for responses that the kernel has not accepted yet
 * @param connectionCount client connections of all APIs
 */
public record ResourceLimits(long heapBytes, long bufferBytes, long sendBufferBytes, int connectionCount) {
    /** More than any test uses, and independent of the machine. */
    public static final ResourceLimits UNLIMITED = new ResourceLimits(1L << 50, 1L << 50, 1L << 50, Integer.MAX_VALUE);

    static final long EMPTY_NODE_HEAP_BYTES = 24L << 20;
    private static final int MAX_CONNECTION_COUNT = 32_768;
    private static final long MIN_HEAP_BYTES_PER_CONNECTION = 32 * 1024;

    /** For peers, handshakes in progress, WAL segments and checkpoints. */
    private static final long RESERVED_DESCRIPTOR_COUNT = 4096;

    /** Divides the limits of this JVM among the {@code nodeCount} nodes that it runs. */
    public static ResourceLimits measureProcess(int nodeCount) {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long directBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
        long descriptorCount = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                ? unix.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        return deriveLimits(
                heapBytes / nodeCount,
                (directBytes == 0 ? heapBytes : directBytes) / nodeCount,
                descriptorCount / nodeCount);
    }

    static ResourceLimits deriveLimits(long heapBytes, long directBytes, long descriptorCount) {
        long clientDescriptorCount = descriptorCount - Math.min(RESERVED_DESCRIPTOR_COUNT, descriptorCount / 4);
        return new ResourceLimits(
                heapBytes - Math.min(EMPTY_NODE_HEAP_BYTES, heapBytes / 2),
                heapBytes / 8,
                Math.min(heapBytes / 16, directBytes / 4),
                Math.clamp(
                        Math.min(clientDescriptorCount, heapBytes / MIN_HEAP_BYTES_PER_CONNECTION),
                        1,
                        MAX_CONNECTION_COUNT));
    }
}
