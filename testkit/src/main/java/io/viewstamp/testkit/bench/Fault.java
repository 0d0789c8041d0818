package io.viewstamp.testkit.bench;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What {@code bench --faults} can do to a cluster under load. */
enum Fault {
    KILL,
    PAUSE,
    PARTITION,
    ROLLING_RESTART,
    RESTART_ALL;

    /** Throws {@link IllegalArgumentException} for an unknown name. */
    static List<Fault> parseNames(List<String> names) {
        List<String> known = Stream.of(values()).map(Fault::getOptionName).toList();
        if (names.equals(List.of("all"))) {
            return List.of(values());
        }
        if (!known.containsAll(names)) {
            throw new IllegalArgumentException(
                    "--faults=" + String.join(",", names) + " must be 'all' or a list of " + known);
        }
        return names.stream().map(name -> values()[known.indexOf(name)]).toList();
    }

    String getOptionName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
