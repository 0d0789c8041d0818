package io.viewstamp.etcd.call;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.security.AuditRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the writes of the etcd API for the audit log. */
public final class CallAudit {
    private CallAudit() {}

    /** Returns null if {@code request} changes nothing. {@code methodName} has no service. */
    public static AuditRecord.@Nullable Action describeRequest(String methodName, Object request) {
        List<AuditRecord.KeyChange> changes = new ArrayList<>(1);
        String details = "";
        switch (request) {
            case Etcd.PutRequest put -> changes.add(createPut(put.getKey()));
            case Etcd.DeleteRangeRequest deletion ->
                changes.add(createDeletion(deletion.getKey(), deletion.getRangeEnd()));
            case Etcd.TxnRequest txn -> addChanges(txn, changes);
            case Etcd.LockRequest lock -> changes.add(createPut(lock.getName()));
            case Etcd.CampaignRequest campaign -> changes.add(createPut(campaign.getName()));
            case Etcd.ProclaimRequest proclamation ->
                changes.add(createPut(proclamation.getLeader().getKey()));
            case Etcd.UnlockRequest unlock -> changes.add(createDeletion(unlock.getKey(), ByteString.EMPTY));
            case Etcd.ResignRequest resignation ->
                changes.add(createDeletion(resignation.getLeader().getKey(), ByteString.EMPTY));
            case Etcd.LeaseGrantRequest grant -> details = "ttl_seconds: " + grant.getTtlSeconds();
            case Etcd.LeaseId lease -> details = "lease: " + Long.toHexString(lease.getId());
            case Etcd.CompactionRequest compaction -> details = "revision: " + compaction.getRevision();
            default -> {
                return null;
            }
        }
        return new AuditRecord.Action(methodName, details, changes, false);
    }

    /** Returns false if {@code request} cannot contain a range deletion. It allocates nothing. */
    public static boolean mayDeleteRange(Object request) {
        return request instanceof Etcd.DeleteRangeRequest || request instanceof Etcd.TxnRequest;
    }

    private static void addChanges(Etcd.TxnRequest txn, List<AuditRecord.KeyChange> changes) {
        for (List<Etcd.RequestOp> branch : List.of(txn.getSuccessList(), txn.getFailureList())) {
            for (Etcd.RequestOp operation : branch) {
                switch (operation.getRequestCase()) {
                    case PUT -> changes.add(createPut(operation.getPut().getKey()));
                    case DELETE_RANGE ->
                        changes.add(createDeletion(
                                operation.getDeleteRange().getKey(),
                                operation.getDeleteRange().getRangeEnd()));
                    case TXN -> addChanges(operation.getTxn(), changes);
                    case RANGE, REQUEST_NOT_SET -> {}
                }
            }
        }
    }

    private static AuditRecord.KeyChange createPut(ByteString key) {
        return new AuditRecord.KeyChange(false, key.asReadOnlyByteBuffer(), ByteString.EMPTY.asReadOnlyByteBuffer());
    }

    private static AuditRecord.KeyChange createDeletion(ByteString key, ByteString rangeEnd) {
        return new AuditRecord.KeyChange(true, key.asReadOnlyByteBuffer(), rangeEnd.asReadOnlyByteBuffer());
    }

    static AuditRecord.Outcome describeResponse(Object response) {
        return switch (response) {
            case Etcd.PutResponse put ->
                AuditRecord.Outcome.ofResult(true, put.getHeader().getRevision());
            case Etcd.DeleteRangeResponse deletion ->
                AuditRecord.Outcome.ofResult(true, deletion.getHeader().getRevision());
            case Etcd.TxnResponse txn ->
                AuditRecord.Outcome.ofResult(txn.getSucceeded(), txn.getHeader().getRevision());
            default -> AuditRecord.Outcome.ofResult(true, 0);
        };
    }

    static AuditRecord.Outcome describeFailure(Status status) {
        return switch (status.getCode()) {
            case DATA_LOSS, DEADLINE_EXCEEDED, CANCELLED -> AuditRecord.Outcome.UNKNOWN;
            default -> AuditRecord.Outcome.ofFailure(status.getCode());
        };
    }
}
