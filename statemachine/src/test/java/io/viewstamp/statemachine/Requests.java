package io.viewstamp.statemachine;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ActivateRequest;
import io.viewstamp.protocol.CampaignRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.CompactRequest;
import io.viewstamp.protocol.DeleteRangeRequest;
import io.viewstamp.protocol.Empty;
import io.viewstamp.protocol.Fence;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.PutRequest;
import io.viewstamp.protocol.RangeRequest;
import io.viewstamp.protocol.RenewSessionsRequest;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.SessionRef;
import io.viewstamp.protocol.TxnOperation;
import io.viewstamp.protocol.TxnRequest;
import io.viewstamp.protocol.WatchGrantsRequest;
import io.viewstamp.protocol.WatchRequest;
import io.viewstamp.protocol.Write;

/** Factories of the requests that tests send. */
public final class Requests {
    private Requests() {}

    public static ByteString toBytes(String text) {
        return ByteString.copyFromUtf8(text);
    }

    public static Request.Builder write(Command.Builder command) {
        return writeNumbered(0, 0, 0, command);
    }

    public static Request.Builder writeNumbered(
            long clientId, long number, long lowestPendingNumber, Command.Builder command) {
        return Request.newBuilder()
                .setWrite(Write.newBuilder()
                        .setClientId(clientId)
                        .setRequestNumber(number)
                        .setLowestPendingNumber(lowestPendingNumber)
                        .setCommand(command));
    }

    public static Command.Builder put(String key, String value) {
        return putEphemeral(key, value, 0);
    }

    public static Command.Builder putEphemeral(String key, String value, long sessionId) {
        return Command.newBuilder()
                .setPut(PutRequest.newBuilder()
                        .setKey(toBytes(key))
                        .setValue(toBytes(value))
                        .setSessionId(sessionId));
    }

    public static Command.Builder delete(String key, String rangeEnd) {
        return Command.newBuilder()
                .setDeleteRange(
                        DeleteRangeRequest.newBuilder().setKey(toBytes(key)).setRangeEnd(toBytes(rangeEnd)));
    }

    public static Command.Builder increment(String key, long delta) {
        Command.Builder command = Command.newBuilder();
        command.getTxnBuilder()
                .addSuccessBuilder()
                .getIncrementBuilder()
                .setKey(toBytes(key))
                .setDelta(delta);
        return command;
    }

    public static Command.Builder executeAll(Command.Builder... commands) {
        TxnRequest.Builder txn = TxnRequest.newBuilder();
        for (Command.Builder command : commands) {
            txn.addSuccess(
                    switch (command.getBodyCase()) {
                        case PUT -> TxnOperation.newBuilder().setPut(command.getPut());
                        case DELETE_RANGE -> TxnOperation.newBuilder().setDeleteRange(command.getDeleteRange());
                        default -> TxnOperation.newBuilder().setTxn(command.getTxn());
                    });
        }
        return Command.newBuilder().setTxn(txn);
    }

    public static Command.Builder compact(long revision) {
        return Command.newBuilder().setCompact(CompactRequest.newBuilder().setRevision(revision));
    }

    public static Command.Builder registerClient() {
        return Command.newBuilder().setRegisterClient(Empty.getDefaultInstance());
    }

    public static Command.Builder activate(long startRevision, long grantDelayMillis, long quotaBytes) {
        return Command.newBuilder()
                .setActivate(ActivateRequest.newBuilder()
                        .setStartRevision(startRevision)
                        .setGrantDelayMillis(grantDelayMillis)
                        .setQuotaBytes(quotaBytes));
    }

    public static Command.Builder seal() {
        return Command.newBuilder().setSeal(Empty.getDefaultInstance());
    }

    public static SessionRef toSessionRef(long sessionId) {
        return SessionRef.newBuilder().setSessionId(sessionId).build();
    }

    public static Fence toFence(String election, long token) {
        return Fence.newBuilder().setElection(election).setToken(token).build();
    }

    public static Command.Builder closeSession(long sessionId) {
        return Command.newBuilder().setCloseSession(toSessionRef(sessionId));
    }

    public static Command.Builder revokeSession(long sessionId) {
        return Command.newBuilder().setRevokeSession(toSessionRef(sessionId));
    }

    public static Command.Builder campaign(String election, long sessionId) {
        return Command.newBuilder()
                .setCampaign(CampaignRequest.newBuilder()
                        .setElection(election)
                        .setSession(toSessionRef(sessionId))
                        .setValue(toBytes("worker-" + sessionId)));
    }

    public static Command.Builder resign(String election, long sessionId, long token) {
        return Command.newBuilder()
                .setResign(ResignRequest.newBuilder()
                        .setElection(election)
                        .setSession(toSessionRef(sessionId))
                        .setToken(token));
    }

    public static Command.Builder joinShardSet(String name, int shardCount, long sessionId) {
        return Command.newBuilder()
                .setJoinShardSet(JoinShardSetRequest.newBuilder()
                        .setShardSet(name)
                        .setShardCount(shardCount)
                        .setSession(toSessionRef(sessionId))
                        .setValue(toBytes("worker-" + sessionId)));
    }

    public static Command.Builder leaveShardSet(String name, long sessionId) {
        return Command.newBuilder()
                .setLeaveShardSet(
                        LeaveShardSetRequest.newBuilder().setShardSet(name).setSession(toSessionRef(sessionId)));
    }

    public static RangeRequest.Builder selectRange(String key, String rangeEnd) {
        return RangeRequest.newBuilder().setKey(toBytes(key)).setRangeEnd(toBytes(rangeEnd));
    }

    public static Request.Builder read(RangeRequest.Builder range) {
        return Request.newBuilder().setRange(range);
    }

    public static Request.Builder renewSession(long sessionId) {
        return Request.newBuilder()
                .setRenewSessions(RenewSessionsRequest.newBuilder().addSessions(toSessionRef(sessionId)));
    }

    public static Request.Builder watch(String key, String rangeEnd, long startRevision) {
        return Request.newBuilder()
                .setWatch(WatchRequest.newBuilder()
                        .setKey(toBytes(key))
                        .setRangeEnd(toBytes(rangeEnd))
                        .setStartRevision(startRevision));
    }

    public static Request.Builder watchGrants(long sessionId) {
        return Request.newBuilder()
                .setWatchGrants(WatchGrantsRequest.newBuilder().setSession(toSessionRef(sessionId)));
    }
}
