package io.viewstamp.etcd.gateway;

import static java.util.Map.entry;

import io.grpc.MethodDescriptor;
import io.viewstamp.etcd.EtcdMethods;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The URL paths of the supported methods. */
final class GatewayRoutes {
    private static final Pattern VERSIONED_PATH = Pattern.compile("/v3(?:beta)?/(.*)");

    private static final Map<String, MethodDescriptor<?, ?>> METHODS_BY_PATH = Map.ofEntries(
            entry("kv/range", EtcdMethods.RANGE),
            entry("kv/put", EtcdMethods.PUT),
            entry("kv/deleterange", EtcdMethods.DELETE_RANGE),
            entry("kv/txn", EtcdMethods.TXN),
            entry("kv/compaction", EtcdMethods.COMPACT),
            entry("watch", EtcdMethods.WATCH),
            entry("lease/grant", EtcdMethods.LEASE_GRANT),
            entry("lease/keepalive", EtcdMethods.LEASE_KEEP_ALIVE),
            entry("lease/revoke", EtcdMethods.LEASE_REVOKE),
            entry("lease/timetolive", EtcdMethods.LEASE_TIME_TO_LIVE),
            entry("lease/leases", EtcdMethods.LEASE_LEASES),
            entry("kv/lease/revoke", EtcdMethods.LEASE_REVOKE),
            entry("kv/lease/timetolive", EtcdMethods.LEASE_TIME_TO_LIVE),
            entry("kv/lease/leases", EtcdMethods.LEASE_LEASES),
            entry("lock/lock", EtcdMethods.LOCK),
            entry("lock/unlock", EtcdMethods.UNLOCK),
            entry("election/campaign", EtcdMethods.CAMPAIGN),
            entry("election/proclaim", EtcdMethods.PROCLAIM),
            entry("election/leader", EtcdMethods.LEADER),
            entry("election/observe", EtcdMethods.OBSERVE),
            entry("election/resign", EtcdMethods.RESIGN),
            entry("cluster/member/list", EtcdMethods.MEMBER_LIST),
            entry("maintenance/status", EtcdMethods.STATUS),
            entry("maintenance/alarm", EtcdMethods.ALARM),
            entry("auth/authenticate", EtcdMethods.AUTHENTICATE));

    private GatewayRoutes() {}

    static @Nullable MethodDescriptor<?, ?> findMethod(String path) {
        Matcher matcher = VERSIONED_PATH.matcher(path);
        return matcher.matches() ? METHODS_BY_PATH.get(matcher.group(1)) : null;
    }
}
