package io.viewstamp.testsupport;

import static org.junit.jupiter.api.Assertions.fail;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Fails a test class after which Netty has reported a leak. The leak may be that of an earlier class in the same JVM; the
 * message has the stack trace of the allocation. JUnit registers this for every class, as a service.
 */
public final class LeakCheckExtension implements AfterAllCallback {
    /** The JVM queues the references of collected buffers on another thread. */
    private static final long REFERENCE_DELAY_MILLIS = 20;

    private static final Queue<String> REPORTS = new ConcurrentLinkedQueue<>();
    private static final Queue<Runnable> POLLERS = new ConcurrentLinkedQueue<>();

    static void addReport(String report) {
        REPORTS.add(report);
    }

    static void addPoller(Runnable poller) {
        POLLERS.add(poller);
    }

    /** Collects garbage, and removes and returns the leaks that have been reported. */
    static List<String> takeReports() throws InterruptedException {
        if (!POLLERS.isEmpty()) {
            System.gc();
            Thread.sleep(REFERENCE_DELAY_MILLIS);
            POLLERS.forEach(Runnable::run);
        }
        return Stream.generate(REPORTS::poll).takeWhile(Objects::nonNull).toList();
    }

    @Override
    public void afterAll(ExtensionContext context) throws InterruptedException {
        List<String> reports = takeReports();
        if (!reports.isEmpty()) {
            fail("Netty has reported leaks:\n" + String.join("\n", reports));
        }
    }
}
