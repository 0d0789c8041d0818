package io.viewstamp.testkit.cluster;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Partitions a server from its peers and clients by dropping its packets with nftables. Unlike the fault proxy, it
 * costs nothing before the fault, works for any protocol, and leaves TCP's retransmission backoff in effect.
 */
public final class PacketFilter {
    /** A server's outgoing connections have no known port, so its sockets are recognized by their group id. */
    private static final int FIRST_GROUP_ID = 61_000;

    private static final String TABLE = "inet viewstamp_test";

    private PacketFilter() {}

    /** Returns the start of a command that runs server {@code index} under a group id of its own. */
    public static List<String> buildOwnerPrefix(int index) {
        // A change of the group id clears the parent-death signal.
        return List.of("setpriv", "--regid=" + (FIRST_GROUP_ID + index), "--keep-groups", "--pdeathsig=KILL", "--");
    }

    /** Returns whether loopback is the only interface, so that a rule cannot affect the machine's traffic. */
    public static boolean hasPrivateNetwork() throws SocketException {
        return NetworkInterface.networkInterfaces()
                .allMatch(device -> device.getName().equals("lo"));
    }

    /** Throws {@link IllegalStateException} unless this process can create a network namespace and filter it. */
    public static void checkAvailable() {
        runCommand("unshare", "--net", "sh", "-c", "ip link set lo up && nft list tables");
    }

    /** Runs this JVM's command line again in a new network namespace, and returns its exit code. */
    public static int relaunchInPrivateNetwork() throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of("unshare", "--net", "sh", "-c", "ip link set lo up && exec \"$@\"", "sh"));
        command.addAll(List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0", -1)));
        // The last argument has a terminator too.
        command.removeLast();
        return ChildProcesses.start(new ProcessBuilder(command).inheritIO()).waitFor();
    }

    /** Drops that share of the packets of {@code server}, on arrival: a drop on departure would be reported to the sender's TCP. */
    public static void dropPackets(ServerProcess server, int lossPercent) {
        runCommand("nft", """
                table %s {
                  set flows { typeof tcp sport . tcp dport; flags dynamic; size 1000000; }
                  chain output {
                    type filter hook output priority 0;
                    meta skgid %s add @flows { tcp sport . tcp dport };
                  }
                  chain input {
                    type filter hook input priority 0;
                    numgen random mod 1000 < %d accept;
                    tcp dport %d drop;
                    tcp sport . tcp dport @flows drop;
                    tcp dport . tcp sport @flows drop;
                  }
                }
                """.formatted(TABLE, readGroupId(server), 1000 - 10 * lossPercent, getPort(server)));
    }

    /** Drops what {@code server} sends on its connections to the other servers. It still receives theirs, and serves its clients. */
    public static void cutOutgoingLinks(ServerProcess server) {
        runCommand("nft", """
                table %s {
                  set flows { typeof tcp sport . tcp dport; flags dynamic; size 1000000; }
                  chain output {
                    type filter hook output priority 0;
                    meta skgid %s tcp sport != %d add @flows { tcp sport . tcp dport };
                  }
                  chain input {
                    type filter hook input priority 0;
                    tcp sport . tcp dport @flows drop;
                  }
                }
                """.formatted(TABLE, readGroupId(server), getPort(server)));
    }

    private static int getPort(ServerProcess server) {
        return HostAndPort.parse(server.getDirectAddress()).port();
    }

    public static void removeRules() {
        runCommand("nft", "delete table " + TABLE);
    }

    private static Object readGroupId(ServerProcess server) {
        try {
            return Files.getAttribute(Path.of("/proc/" + server.getPid()), "unix:gid");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void runCommand(String... command) {
        Process process = ChildProcesses.start(new ProcessBuilder(command).redirectErrorStream(true));
        String output = process.inputReader().lines().collect(Collectors.joining("\n"));
        if (process.onExit().join().exitValue() != 0) {
            throw new IllegalStateException(command[0] + " failed: " + output);
        }
    }
}
