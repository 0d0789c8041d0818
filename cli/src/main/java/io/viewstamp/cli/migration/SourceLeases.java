package io.viewstamp.cli.migration;

import com.google.protobuf.ByteString;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Tracks the leased keys of the source. Leases keep expiring after the clients have stopped, which deletes those keys. */
final class SourceLeases {
    private final EtcdSource source;
    private final Map<ByteString, Long> leaseIdsByKey = new HashMap<>();
    private long clientChangeCount;

    SourceLeases(EtcdSource source) {
        this.source = source;
    }

    void recordPut(Etcd.KeyValue keyValue) {
        clientChangeCount++;
        if (keyValue.getLease() == 0) {
            leaseIdsByKey.remove(keyValue.getKey());
        } else {
            leaseIdsByKey.put(keyValue.getKey(), keyValue.getLease());
        }
    }

    void recordDeletion(ByteString key) {
        if (leaseIdsByKey.remove(key) == null) {
            clientChangeCount++;
        }
    }

    /** Returns the number of recorded changes that no expiry of a lease can have caused. */
    long getClientChangeCount() {
        return clientChangeCount;
    }

    Set<Long> listLeasesWithKeys() {
        return new HashSet<>(leaseIdsByKey.values());
    }

    /** Returns the granted TTLs in milliseconds by lease id, without the leases that end during the call. */
    Map<Long, Long> fetchTtls(Runnable onProgress) {
        Map<Long, Long> ttlMillisByLeaseId = new HashMap<>();
        for (Etcd.LeaseId lease : source.call(EtcdMethods.LEASE_LEASES, Etcd.NoFields.getDefaultInstance())
                .getLeasesList()) {
            Etcd.LeaseTimeToLiveRequest request = Etcd.LeaseTimeToLiveRequest.newBuilder()
                    .setId(lease.getId())
                    .build();
            long ttlSeconds =
                    source.call(EtcdMethods.LEASE_TIME_TO_LIVE, request).getGrantedTtlSeconds();
            if (ttlSeconds > 0) {
                ttlMillisByLeaseId.put(lease.getId(), TimeUnit.SECONDS.toMillis(ttlSeconds));
            }
            onProgress.run();
        }
        return ttlMillisByLeaseId;
    }
}
