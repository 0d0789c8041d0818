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
    OVERLOAD;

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
                PacketFilter.isolateServer(server);
                yield PacketFilter::removeRules;
            }
            case SICK_NODE -> ProcessFaultInjector.startStarving(server);
            default -> throw new IllegalStateException("fault=" + this + " is not the fault of one server");
        };
    }

    String getOptionName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
