package io.viewstamp.etcd.cluster;

import static java.util.Objects.requireNonNull;

import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.viewstamp.etcd.EtcdAddress;
import io.viewstamp.etcd.keyspace.Keyspace;
import io.viewstamp.etcd.keyspace.NamespaceSelector;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.NodeStatus;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;

/** The supported parts of etcd's Cluster and Maintenance services. */
public final class ClusterCalls {
    /** The release whose behavior this API follows. Kubernetes requests watch progress only from 3.5.13 on. */
    public static final String ETCD_VERSION = "3.5.21";

    public static final String ETCD_CLUSTER_VERSION = "3.5.0";

    private ClusterCalls() {}

    /** As in etcd, reports only that this node runs, so that a probe restarts no node for the failure of others. */
    public static Etcd.HealthCheckResponse checkHealth(Etcd.HealthCheckRequest request) {
        if (!request.getService().isEmpty()) {
            throw Status.NOT_FOUND.withDescription("unknown service").asRuntimeException();
        }
        return Etcd.HealthCheckResponse.newBuilder()
                .setStatus(Etcd.HealthCheckResponse.ServingStatus.SERVING)
                .build();
    }

    public static CompletableFuture<Etcd.StatusResponse> getStatus(Keyspace keyspace) {
        return keyspace.fetchInfo().thenCombine(keyspace.fetchStatus(), (info, status) -> {
            String primary = status.getNamespaces(0).getPrimary();
            return Etcd.StatusResponse.newBuilder()
                    .setHeader(keyspace.createHeader(info.getRevision()))
                    .setVersion(ETCD_VERSION)
                    .setLeader(primary.isEmpty() ? 0 : Keyspace.computeMemberId(primary))
                    .setRaftTerm(Keyspace.RAFT_TERM)
                    .setRaftIndex(info.getRevision())
                    .setRaftAppliedIndex(info.getRevision())
                    .setDbSize(info.getStoredBytes())
                    .setDbSizeInUse(info.getStoredBytes())
                    .setDbSizeQuota(info.getQuotaBytes())
                    .build();
        });
    }

    /** No alarm ever exists: a write beyond the quota fails by itself, and a corrupt replica recovers by itself. */
    public static CompletableFuture<Etcd.HeaderResponse> handleAlarm(Keyspace keyspace, Etcd.AlarmRequest request) {
        return switch (request.getAction()) {
            case GET, DEACTIVATE ->
                keyspace.fetchInfo().thenApply(info -> keyspace.createHeaderResponse(info.getRevision()));
            case ACTIVATE, UNRECOGNIZED ->
                throw Status.UNIMPLEMENTED
                        .withDescription("Viewstamp does not support alarm action=" + request.getAction()
                                + ": no alarm can make a namespace read-only")
                        .asRuntimeException();
        };
    }

    /** Clients replace their endpoints with the client URLs, so each must select the namespace of {@code call} again. */
    public static CompletableFuture<Etcd.MemberListResponse> listMembers(
            Keyspace keyspace, ServerCall<?, ?> call, Metadata headers, NamespaceSelector selector) {
        String scheme = call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION) == null ? "http://" : "https://";
        return keyspace.fetchStatus().thenApply(status -> {
            Etcd.MemberListResponse.Builder response =
                    Etcd.MemberListResponse.newBuilder().setHeader(keyspace.createHeader(0));
            for (NodeStatus node : status.getNodesList()) {
                if (node.getState().equals("removed")) {
                    continue;
                }
                Etcd.Member.Builder member = response.addMembersBuilder()
                        .setId(Keyspace.computeMemberId(node.getName()))
                        .setName(node.getName())
                        .addPeerUrls("viewstamp://" + node.getAddress());
                node.getEtcdAddressesList().stream()
                        .map(EtcdAddress::parse)
                        .filter(listener -> selector.selectsNamespace(listener, headers, keyspace.getName()))
                        .forEach(listener -> member.addClientUrls(scheme + listener.address()));
                if (member.getClientUrlsCount() == 0
                        && member.getId() == response.getHeader().getMemberId()) {
                    member.addClientUrls(scheme + getCalledAddress(call, selector));
                }
            }
            return response.build();
        });
    }

    private static String getCalledAddress(ServerCall<?, ?> call, NamespaceSelector selector) {
        return selector.getCalledAddress(call.getAuthority(), (InetSocketAddress)
                requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR)));
    }
}
