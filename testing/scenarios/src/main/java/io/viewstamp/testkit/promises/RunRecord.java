package io.viewstamp.testkit.promises;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.viewstamp.testkit.promises.Event.Fault;
import io.viewstamp.testkit.promises.Event.Observation;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The events of one run. Thread-safe. */
final class RunRecord {
    private static final int FORMAT_VERSION = 1;
    private static final Logger LOG = LoggerFactory.getLogger(RunRecord.class);

    private final long originNanos = System.nanoTime();
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();
    private final AtomicLong idCount = new AtomicLong();

    /** Returns the monotonic time since the start of the run. */
    long getNanos() {
        return System.nanoTime() - originNanos;
    }

    /** Returns a string that is unique in this run and is no prefix of another. */
    String createId() {
        return "<" + idCount.incrementAndGet() + ">";
    }

    void addEvent(Event event) {
        events.add(event);
    }

    void addObservation(Promise promise, String subject, Object expected, Object actual) {
        addEvent(new Observation(
                promise, subject + " at " + getNanos() + " ns", List.of(expected.toString()), actual.toString()));
    }

    void addFault(String description) {
        long nanos = getNanos();
        LOG.info("{} ms: {}", TimeUnit.NANOSECONDS.toMillis(nanos), description);
        addEvent(new Fault(nanos, description));
    }

    <T extends Event> List<T> getEvents(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    /** Writes JSON Lines: the format version, then one event a line. */
    void writeFile(Path file) throws IOException {
        ObjectMapper mapper = new ObjectMapper();
        try (Writer writer = Files.newBufferedWriter(file)) {
            writer.write(mapper.writeValueAsString(Map.of("format_version", FORMAT_VERSION)) + "\n");
            for (Event event : events) {
                writer.write(mapper.writeValueAsString(Map.of(event.getClass().getSimpleName(), event)) + "\n");
            }
        }
    }
}
