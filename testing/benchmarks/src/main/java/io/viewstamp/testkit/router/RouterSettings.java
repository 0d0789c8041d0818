package io.viewstamp.testkit.router;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The argument of a router process, which runs every {@code processCount}-th router from {@code processIndex} on.
 *
 * @param credentialDirectory empty for a cluster without TLS
 */
public record RouterSettings(
        List<String> endpoints,
        String credentialDirectory,
        String namespace,
        int routerCount,
        String historyDirectory,
        int processIndex,
        int processCount) {

    public RouterSettings(
            List<String> endpoints,
            String credentialDirectory,
            String namespace,
            int routerCount,
            String historyDirectory) {
        this(endpoints, credentialDirectory, namespace, routerCount, historyDirectory, 0, 1);
    }

    RouterSettings forProcess(int index, int count) {
        return new RouterSettings(
                endpoints, credentialDirectory, namespace, routerCount, historyDirectory, index, count);
    }

    public IntStream streamLocalRouters() {
        return IntStream.iterate(processIndex, router -> router < routerCount, router -> router + processCount);
    }
}
