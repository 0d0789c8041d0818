package io.viewstamp.testkit.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One phase of {@code bench ownership}: an event among the workers, and the fault of a node during it, if any. */
record Phase(Event event, @Nullable Fault nodeFault) {
    private static final List<Fault> NODE_FAULTS = List.of(Fault.KILL, Fault.PAUSE, Fault.PARTITION);

    enum Event {
        DEPLOY,
        SCALE_OUT,
        KILL,
        KILL_ALL,
        CRASH,
        SILENT
    }

    /** Throws {@link IllegalArgumentException} for an unknown name. */
    static List<Phase> parseNames(List<String> names) {
        List<Phase> known = new ArrayList<>();
        for (Event event : Event.values()) {
            known.add(new Phase(event, null));
            NODE_FAULTS.forEach(fault -> known.add(new Phase(event, fault)));
        }
        List<Phase> phases = new ArrayList<>();
        for (String name : names) {
            List<Phase> matches = known.stream()
                    .filter(phase -> name.equals("all")
                            ? phase.event() != Event.CRASH && phase.event() != Event.KILL_ALL
                            : phase.getName().equals(name))
                    .toList();
            if (matches.isEmpty()) {
                throw new IllegalArgumentException(
                        "--phases=" + name + " must be 'all', or deploy, scale-out, kill,"
                                + " kill-all, crash or silent, optionally followed by +node-kill, +node-pause or +node-partition");
            }
            phases.addAll(matches);
        }
        return phases;
    }

    String getName() {
        return event.name().toLowerCase(Locale.ROOT).replace('_', '-')
                + (nodeFault == null ? "" : "+node-" + nodeFault.getOptionName());
    }
}
