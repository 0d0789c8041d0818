package io.viewstamp.etcd;

import com.google.protobuf.MessageLite;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.protobuf.lite.ProtoLiteUtils;
import io.viewstamp.etcd.proto.Etcd;

/** The supported methods of etcd's gRPC services. */
public final class EtcdMethods {
    public static final MethodDescriptor<Etcd.RangeRequest, Etcd.RangeResponse> RANGE = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.KV/Range",
            Etcd.RangeRequest.getDefaultInstance(),
            Etcd.RangeResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.PutRequest, Etcd.PutResponse> PUT = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.KV/Put",
            Etcd.PutRequest.getDefaultInstance(),
            Etcd.PutResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.DeleteRangeRequest, Etcd.DeleteRangeResponse> DELETE_RANGE =
            describeMethod(
                    MethodType.UNARY,
                    "etcdserverpb.KV/DeleteRange",
                    Etcd.DeleteRangeRequest.getDefaultInstance(),
                    Etcd.DeleteRangeResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.TxnRequest, Etcd.TxnResponse> TXN = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.KV/Txn",
            Etcd.TxnRequest.getDefaultInstance(),
            Etcd.TxnResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.CompactionRequest, Etcd.HeaderResponse> COMPACT = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.KV/Compact",
            Etcd.CompactionRequest.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.WatchRequest, Etcd.WatchResponse> WATCH = describeMethod(
            MethodType.BIDI_STREAMING,
            "etcdserverpb.Watch/Watch",
            Etcd.WatchRequest.getDefaultInstance(),
            Etcd.WatchResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaseGrantRequest, Etcd.LeaseResponse> LEASE_GRANT = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Lease/LeaseGrant",
            Etcd.LeaseGrantRequest.getDefaultInstance(),
            Etcd.LeaseResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaseId, Etcd.HeaderResponse> LEASE_REVOKE = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Lease/LeaseRevoke",
            Etcd.LeaseId.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaseId, Etcd.LeaseResponse> LEASE_KEEP_ALIVE = describeMethod(
            MethodType.BIDI_STREAMING,
            "etcdserverpb.Lease/LeaseKeepAlive",
            Etcd.LeaseId.getDefaultInstance(),
            Etcd.LeaseResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaseTimeToLiveRequest, Etcd.LeaseTimeToLiveResponse> LEASE_TIME_TO_LIVE =
            describeMethod(
                    MethodType.UNARY,
                    "etcdserverpb.Lease/LeaseTimeToLive",
                    Etcd.LeaseTimeToLiveRequest.getDefaultInstance(),
                    Etcd.LeaseTimeToLiveResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.NoFields, Etcd.LeaseLeasesResponse> LEASE_LEASES = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Lease/LeaseLeases",
            Etcd.NoFields.getDefaultInstance(),
            Etcd.LeaseLeasesResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LockRequest, Etcd.LockResponse> LOCK = describeMethod(
            MethodType.UNARY,
            "v3lockpb.Lock/Lock",
            Etcd.LockRequest.getDefaultInstance(),
            Etcd.LockResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.UnlockRequest, Etcd.HeaderResponse> UNLOCK = describeMethod(
            MethodType.UNARY,
            "v3lockpb.Lock/Unlock",
            Etcd.UnlockRequest.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.CampaignRequest, Etcd.CampaignResponse> CAMPAIGN = describeMethod(
            MethodType.UNARY,
            "v3electionpb.Election/Campaign",
            Etcd.CampaignRequest.getDefaultInstance(),
            Etcd.CampaignResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.ProclaimRequest, Etcd.HeaderResponse> PROCLAIM = describeMethod(
            MethodType.UNARY,
            "v3electionpb.Election/Proclaim",
            Etcd.ProclaimRequest.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaderRequest, Etcd.LeaderResponse> LEADER = describeMethod(
            MethodType.UNARY,
            "v3electionpb.Election/Leader",
            Etcd.LeaderRequest.getDefaultInstance(),
            Etcd.LeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.LeaderRequest, Etcd.LeaderResponse> OBSERVE = describeMethod(
            MethodType.SERVER_STREAMING,
            "v3electionpb.Election/Observe",
            Etcd.LeaderRequest.getDefaultInstance(),
            Etcd.LeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.ResignRequest, Etcd.HeaderResponse> RESIGN = describeMethod(
            MethodType.UNARY,
            "v3electionpb.Election/Resign",
            Etcd.ResignRequest.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.NoFields, Etcd.MemberListResponse> MEMBER_LIST = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Cluster/MemberList",
            Etcd.NoFields.getDefaultInstance(),
            Etcd.MemberListResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.NoFields, Etcd.StatusResponse> STATUS = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Maintenance/Status",
            Etcd.NoFields.getDefaultInstance(),
            Etcd.StatusResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.AlarmRequest, Etcd.HeaderResponse> ALARM = describeMethod(
            MethodType.UNARY,
            "etcdserverpb.Maintenance/Alarm",
            Etcd.AlarmRequest.getDefaultInstance(),
            Etcd.HeaderResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.AuthenticateRequest, Etcd.AuthenticateResponse> AUTHENTICATE =
            describeMethod(
                    MethodType.UNARY,
                    "etcdserverpb.Auth/Authenticate",
                    Etcd.AuthenticateRequest.getDefaultInstance(),
                    Etcd.AuthenticateResponse.getDefaultInstance());
    public static final MethodDescriptor<Etcd.HealthCheckRequest, Etcd.HealthCheckResponse> HEALTH_CHECK =
            describeMethod(
                    MethodType.UNARY,
                    "grpc.health.v1.Health/Check",
                    Etcd.HealthCheckRequest.getDefaultInstance(),
                    Etcd.HealthCheckResponse.getDefaultInstance());

    private EtcdMethods() {}

    public static <Q extends MessageLite, R extends MessageLite> MethodDescriptor<Q, R> describeMethod(
            MethodType type, String fullName, Q request, R response) {
        return MethodDescriptor.newBuilder(ProtoLiteUtils.marshaller(request), ProtoLiteUtils.marshaller(response))
                .setType(type)
                .setFullMethodName(fullName)
                .build();
    }
}
