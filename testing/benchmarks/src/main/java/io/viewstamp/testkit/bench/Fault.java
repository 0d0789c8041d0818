package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.cluster.PacketFilter;
import io.viewstamp.testkit.cluster.ProcessFaultInjector;
import io.viewstamp.testkit.cluster.ServerProcess;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What {@code bench --faults} can do to a cluster under load. */
enum Fault {
    KILL,
    PAUSE,
    PARTITION,
    ROLLING_RESTART,
    RESTART_ALL,
    /** A rolling deploy of all workers, with a {@link #KILL} during it. */
    DEPLOY,
    /** The node runs for only a small part of each period, which is too short for it to be taken for dead. */
    SICK_NODE,
    /** The workers offer a multiple of the workload's rate. */
    OVERLOAD,
    /** The node loses {@link #LOSS_PERCENT} of its packets, those of clients too. */
    LOSSY_LINK,
    /** The node's messages do not reach the other nodes, while theirs and those of its clients pass. */
    ONE_WAY_LINK;

    private static final int LOSS_PERCENT = 10;

    /** Throws {@link IllegalArgumentException} for an unknown name. */
    static List<Fault> parseNames(List<String> names) {
        List<String> known = Stream.of(values()).map(Fault::getOptionName).toList();
        List<Fault> faults = new ArrayList<>();
        for (String name : names) {
            if (name.equals("all")) {
                faults.addAll(EnumSet.range(KILL, RESTART_ALL));
            } else if (known.contains(name)) {
                faults.add(values()[known.indexOf(name)]);
            } else {
                throw new IllegalArgumentException("--faults=" + name + " must be 'all' or one of " + known);
            }
        }
        return faults;
    }

    /** Injects a fault that affects one server, and returns the action that removes it. */
    Runnable injectInto(ServerProcess server) {
        return switch (this) {
            case KILL -> {
                server.kill();
                yield server::launch;
            }
            case PAUSE -> {
                server.pause();
                yield server::resume;
            }
            case PARTITION -> {
                PacketFilter.dropPackets(server, 100);
                yield PacketFilter::removeRules;
            }
            case LOSSY_LINK -> {
                PacketFilter.dropPackets(server, LOSS_PERCENT);
                yield PacketFilter::removeRules;
            }
            case ONE_WAY_LINK -> {
                PacketFilter.cutOutgoingLinks(server);
                yield PacketFilter::removeRules;
            }
            case SICK_NODE -> ProcessFaultInjector.startStarving(server);
            default -> throw new IllegalStateException("fault=" + this + " is not the fault of one server");
        };
    }

    boolean needsPacketFilter() {
        return this == PARTITION || this == LOSSY_LINK || this == ONE_WAY_LINK;
    }

    String getOptionName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
