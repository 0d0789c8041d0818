package io.viewstamp.testkit.driver;

import java.util.Map;

/** Blocking, thread-safe administration of a system under test. */
public interface DriverAdmin extends AutoCloseable {
    /** A replica group's configuration number and its view, or term, number. */
    record GroupPosition(long epoch, long view) {}

    void createNamespace(String name, int replicaCount);

    void deleteNamespace(String name);

    Map<String, GroupPosition> getGroupPositions();

    @Override
    void close();
}
