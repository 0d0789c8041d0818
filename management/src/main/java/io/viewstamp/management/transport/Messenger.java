package io.viewstamp.management.transport;

import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.Envelope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends envelopes, stamped with the cluster id, to nodes whose address is known. */
public final class Messenger {
    private final ManagerHost host;
    private final Map<String, String> addresses = new HashMap<>();
    private long clusterId;

    public Messenger(ManagerHost host) {
        this.host = host;
    }

    public long getClusterId() {
        return clusterId;
    }

    public void setClusterId(long clusterId) {
        this.clusterId = clusterId;
    }

    public void setAddress(String node, String address) {
        if (!address.equals(addresses.put(node, address))) {
            host.setPeerAddress(node, address);
        }
    }

    public void send(String node, Envelope.Builder envelope) {
        sendToAll(List.of(node), envelope);
    }

    public void sendToAll(List<String> nodes, Envelope.Builder envelope) {
        byte[] bytes = encodeEnvelope(envelope);
        for (String node : nodes) {
            if (addresses.containsKey(node)) {
                host.sendMessage(node, bytes);
            }
        }
    }

    public void sendToAddress(String address, Envelope.Builder envelope) {
        host.sendMessageToAddress(address, encodeEnvelope(envelope));
    }

    public byte[] encodeEnvelope(Envelope.Builder envelope) {
        return Codec.encode(envelope.setClusterId(clusterId).build());
    }
}
