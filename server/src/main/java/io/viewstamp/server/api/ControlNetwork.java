package io.viewstamp.server.api;

/** Sends to the control planes of other nodes. Called on the control event loop. */
public interface ControlNetwork {
    /** Sends on a connection that carries only control messages; drops the message if that connection fails. */
    void sendControlMessage(String node, byte[] message);

    /** Sends to a seed whose name is unknown. A successful handshake causes {@link ControlPlane#onPeerConnected}. */
    void sendControlMessageToAddress(String address, byte[] message);

    /**
     * Sends to a process of {@code node} at a former {@code address}, unless that process has no cluster id. Causes
     * {@link ControlPlane#onPeerConnected} on neither side.
     */
    void sendOneWayControlMessage(String node, String address, byte[] message);
}
