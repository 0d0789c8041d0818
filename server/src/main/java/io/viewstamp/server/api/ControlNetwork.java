package io.viewstamp.server.api;

/** Sends to the control planes of other nodes. Called on the control event loop. */
public interface ControlNetwork {
    /** Sends on a connection that carries only control messages; drops the message if that connection fails. */
    void sendControlMessage(String node, byte[] message);

    /** Sends to a seed whose name is unknown. A successful handshake causes {@link ControlPlane#onPeerConnected}. */
    void sendControlMessageToAddress(String address, byte[] message);
}
