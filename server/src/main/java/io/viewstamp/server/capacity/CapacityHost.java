package io.viewstamp.server.capacity;

import io.viewstamp.server.transport.ServingMessage;
import io.viewstamp.statemachine.GroupService;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the classes of this package need from the owner of a replica. */
public interface CapacityHost {
    String getNodeName();

    long getNanoTime();

    /** Returns the service, also while the log is being executed on it, or null until its checkpoint is decoded. */
    @Nullable
    GroupService findService();

    /** Returns false while the state is being loaded, or is unloaded for lack of memory. */
    boolean hasLoadedState();

    /** Returns the size of the entries in memory. */
    long getLogBytes();

    /** Returns the heap that the uncommitted entries and a running checkpoint will still take. */
    long getPendingLogBytes();

    List<String> getMembers();

    boolean isReachable(String node);

    /** Returns the feature level that {@code node} has announced. */
    int getNodeLevel(String node);

    void sendServingMessage(String node, ServingMessage.Builder message);

    /** Dispatches the requests that wait. */
    void requestFlush();
}
