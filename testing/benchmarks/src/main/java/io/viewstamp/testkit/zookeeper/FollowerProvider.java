package io.viewstamp.testkit.zookeeper;

import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.cluster.Polling;
import io.viewstamp.testkit.driver.PeerCluster;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.client.HostProvider;

/**
 * Connects a client only to a serving follower, on which {@link ZooKeeperConnection#readLatest} is linearizable. It
 * polls, so it finds one sooner than the default provider, which sleeps for a second after each round.
 */
record FollowerProvider(List<String> endpoints, String preferred) implements HostProvider {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Override
    public int size() {
        return endpoints.size();
    }

    @Override
    public InetSocketAddress next(long spinDelay) {
        List<String> followers = new ArrayList<>();
        Polling.waitUntil("a follower among endpoints=" + endpoints, TIMEOUT, () -> {
            Stream.concat(Stream.of(preferred), endpoints.stream())
                    .distinct()
                    .filter(endpoint -> ZooKeeperConnection.readRole(endpoint) == PeerCluster.Role.FOLLOWER)
                    .findFirst()
                    .ifPresent(followers::add);
            return !followers.isEmpty();
        });
        HostAndPort follower = HostAndPort.parse(followers.getFirst());
        return new InetSocketAddress(follower.host(), follower.port());
    }

    @Override
    public void onConnected() {
        // The choice does not depend on earlier connections.
    }

    @Override
    public boolean updateServerList(Collection<InetSocketAddress> serverAddresses, InetSocketAddress currentHost) {
        return false;
    }
}
