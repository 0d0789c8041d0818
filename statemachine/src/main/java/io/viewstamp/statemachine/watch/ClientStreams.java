package io.viewstamp.statemachine.watch;

import io.viewstamp.protocol.Request;
import io.viewstamp.statemachine.Caller;
import java.util.HashMap;
import java.util.Map;

/** Counts the watches and observations of each client, which is a connection or one client of a gateway. */
final class ClientStreams {
    private record Client(Caller caller, long gatewayClientId) {}

    static final class Usage {
        private final Client client;
        int streamCount;
        long requestBytes;

        private Usage(Client client) {
            this.client = client;
        }
    }

    private final Map<Client, Usage> usages = new HashMap<>();

    Usage getUsage(Request request, Caller caller) {
        Client client = new Client(caller, request.getWatch().getGatewayClientId());
        Usage usage = usages.get(client);
        return usage == null ? new Usage(client) : usage;
    }

    void addStream(ResponseStream stream, Usage usage) {
        stream.clientUsage = usage;
        usage.streamCount++;
        usage.requestBytes += stream.requestBytes;
        usages.put(usage.client, usage);
    }

    void removeStream(ResponseStream stream) {
        Usage usage = stream.clientUsage;
        if (usage != null) {
            usage.requestBytes -= stream.requestBytes;
            if (--usage.streamCount == 0) {
                usages.remove(usage.client);
            }
        }
    }
}
