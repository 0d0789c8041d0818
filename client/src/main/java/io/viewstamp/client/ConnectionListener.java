package io.viewstamp.client;

/** Learns each change of a namespace's {@link ConnectionState}, in order. An ordinary failover causes none. */
@FunctionalInterface
public interface ConnectionListener {
    void onStateChanged(String namespace, ConnectionState state);
}
