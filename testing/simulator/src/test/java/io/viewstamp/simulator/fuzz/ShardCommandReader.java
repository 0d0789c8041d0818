package io.viewstamp.simulator.fuzz;

import com.google.protobuf.ByteString;
import io.viewstamp.protocol.ClearStuckMemberRequest;
import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.JoinShardSetRequest;
import io.viewstamp.protocol.LeaveShardSetRequest;
import io.viewstamp.protocol.ManageShardSetRequest;
import io.viewstamp.protocol.OpenSessionRequest;
import io.viewstamp.protocol.ResignRequest;
import io.viewstamp.protocol.SessionRef;

/** Reads mostly valid shard set commands, because arbitrary messages rarely get past the validation of a join. */
final class ShardCommandReader {
    private ShardCommandReader() {}

    static Command.Builder readCommand(FuzzInput input) {
        String shardSet = input.readIndex(4) == 1 ? "b" : "a";
        SessionRef session =
                SessionRef.newBuilder().setSessionId(1 + input.readIndex(5)).build();
        LeaveShardSetRequest leave = LeaveShardSetRequest.newBuilder()
                .setShardSet(shardSet)
                .setSession(session)
                .build();
        Command.Builder command = Command.newBuilder();
        return switch (input.readIndex(14)) {
            case 0 ->
                command.setOpenSession(OpenSessionRequest.newBuilder()
                        .setSessionId(session.getSessionId())
                        .setTtlMillis(30_000));
            case 1 -> command.setLeaveShardSet(leave);
            case 2 -> command.setStartLeavingShardSet(leave);
            case 3 ->
                command.setClearStuckMember(ClearStuckMemberRequest.newBuilder()
                        .setShardSet(shardSet)
                        .setSession(session));
            case 4, 5, 6 ->
                command.setResign(ResignRequest.newBuilder()
                        .setElection(shardSet + "/" + input.readIndex(5))
                        .setSession(session)
                        .setReasonValue(input.readIndex(6)));
            case 7, 8, 9 -> command.setManageShardSet(readOperation(input).setShardSet(shardSet));
            default ->
                command.setJoinShardSet(readJoin(input).setShardSet(shardSet).setSession(session));
        };
    }

    private static String readWorkerName(FuzzInput input) {
        return Integer.toString(1 + input.readIndex(3));
    }

    private static JoinShardSetRequest.Builder readJoin(FuzzInput input) {
        JoinShardSetRequest.Builder join = JoinShardSetRequest.newBuilder()
                .setShardCount(input.readIndex(8) == 1 ? 2 : 4)
                .setValue(ByteString.copyFromUtf8(readWorkerName(input)))
                .setAcceptsResize(input.readBoolean())
                .setReleaseTimeoutMillis(input.readIndex(2));
        if (input.readBoolean()) {
            join.setInstanceId(readWorkerName(input))
                    .setIncarnation(input.readBoolean() ? input.readNumber() : 0)
                    .setRejoinTimeoutMillis(input.readIndex(3) * 500L)
                    .setWeight(1 + input.readIndex(3))
                    .setMaxShards(1 + input.readIndex(6));
        }
        return join;
    }

    private static ManageShardSetRequest.Builder readOperation(FuzzInput input) {
        ManageShardSetRequest.Builder request = ManageShardSetRequest.newBuilder();
        return switch (input.readIndex(6)) {
            case 0 -> request.setResize(1 + input.readIndex(6));
            case 1 -> request.setUnpin(input.readIndex(5));
            case 2 -> request.setDrain(readWorkerName(input));
            case 3 -> request.setResume(readWorkerName(input));
            case 4 -> request.setEvict(readWorkerName(input));
            default ->
                request.setMove(ManageShardSetRequest.Move.newBuilder()
                        .setShard(input.readIndex(5))
                        .setWorker(readWorkerName(input))
                        .setPin(input.readBoolean()));
        };
    }
}
