package io.viewstamp.testkit.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hands out loopback ports that stay reserved while their users are down. They lie below Linux's ephemeral range,
 * so no outgoing connection takes one, and in blocks whose first port stays bound as a lock against other
 * allocators on the machine.
 */
public final class PortAllocator implements AutoCloseable {
    private static final int FIRST_PORT = 10_000;
    private static final int BLOCK_SIZE = 32;
    private static final int BLOCK_COUNT = (readFirstEphemeralPort() - FIRST_PORT) / BLOCK_SIZE;

    private final List<ServerSocket> blockLocks = new ArrayList<>();
    private int nextPort;
    private int blockEndPort;

    private static int readFirstEphemeralPort() {
        try {
            String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range"))
                    .getFirst();
            // Where the range starts even lower, a collision with an outgoing connection remains possible.
            return Math.max(16_384, Integer.parseInt(range.split("\\s+", -1)[0]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int allocatePort() {
        return allocatePorts(1);
    }

    /** Returns the first of portCount consecutive free ports. */
    public synchronized int allocatePorts(int portCount) {
        if (portCount < 1 || portCount >= BLOCK_SIZE) {
            throw new IllegalArgumentException("portCount=" + portCount + " must be from 1 to " + (BLOCK_SIZE - 1));
        }
        int freeCount = 0;
        while (freeCount < portCount) {
            if (nextPort == blockEndPort) {
                lockBlock();
                freeCount = 0;
            }
            freeCount = isFree(nextPort++) ? freeCount + 1 : 0;
        }
        return nextPort - portCount;
    }

    private void lockBlock() {
        int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT);
        for (int i = 0; i < BLOCK_COUNT; i++) {
            int port = FIRST_PORT + (firstBlock + i) % BLOCK_COUNT * BLOCK_SIZE;
            try {
                blockLocks.add(bindPort(port));
                nextPort = port + 1;
                blockEndPort = port + BLOCK_SIZE;
                return;
            } catch (IOException e) {
                // Another allocator holds this block.
            }
        }
        throw new IllegalStateException("all " + BLOCK_COUNT + " port blocks from port " + FIRST_PORT + " are in use");
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = bindPort(port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static ServerSocket bindPort(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    public synchronized void close() {
        try {
            for (ServerSocket lock : blockLocks) {
                lock.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
