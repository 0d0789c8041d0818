package io.viewstamp.testkit.promises;

import io.viewstamp.client.ViewstampClient;
import io.viewstamp.testkit.cluster.LocalCluster;
import io.viewstamp.testkit.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;

/** A client that reaches one node, also when that node is partitioned, and whose other connections are refused. */
final class SingleNodeClient implements AutoCloseable {
    private static final String LOOPBACK = "127.0.0.1";

    /** Is bound but does not listen. */
    private final Socket refusingSocket = new Socket();

    private final ViewstampClient client;
    private final RecordingNamespace namespace;
    private volatile boolean restricted = true;

    SingleNodeClient(RunRecord record, LocalCluster cluster, String nodeName, String namespaceName) {
        try {
            refusingSocket.bind(new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), 0));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot bind a port of " + LOOPBACK, e);
        }
        LocalNode node = cluster.getNode(nodeName);
        String refusingAddress = LOOPBACK + ":" + refusingSocket.getLocalPort();
        client = cluster.newClientBuilder()
                .addressTranslator(address -> {
                    if (address.equals(node.getAddress())) {
                        return node.getDirectAddress();
                    }
                    return restricted ? refusingAddress : address;
                })
                .build();
        namespace = new RecordingNamespace(
                record, "only-" + nodeName + record.createId(), client.getNamespace(namespaceName));
    }

    ViewstampClient getClient() {
        return client;
    }

    RecordingNamespace getNamespace() {
        return namespace;
    }

    void allowAllNodes() {
        restricted = false;
    }

    @Override
    public void close() {
        try (refusingSocket) {
            client.abort();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + refusingSocket, e);
        }
    }
}
