package io.viewstamp.server.frontend;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Route;
import io.viewstamp.server.api.RequestOperation;
import io.viewstamp.server.api.RequestRecorder;
import io.viewstamp.statemachine.GroupService;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.ClientResponse;
import io.viewstamp.statemachine.commands.CommandHandlers;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Times the requests of one connection, from their arrival until their first response. Used on its loop. */
@SuppressWarnings("EnumOrdinal") // The ordinals stay within this process.
final class RequestTimer {
    private static final List<RequestOperation> OPERATIONS = List.of(RequestOperation.values());
    private static final int FIELD_BITS = 8;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
    private static final int TIME_SHIFT = 2 * FIELD_BITS;
    private static final long ABSENT = -1;

    private final RequestRecorder recorder;
    private final int loopIndex;
    private final LongFunction<@Nullable Route> routes;

    /** Each value packs the low 48 bits of the arrival in microseconds, the series index and the operation. */
    private final Long2LongOpenHashMap startsByRequestId = new Long2LongOpenHashMap(0);

    RequestTimer(RequestRecorder recorder, int loopIndex, LongFunction<@Nullable Route> routes) {
        this.recorder = recorder;
        this.loopIndex = loopIndex;
        this.routes = routes;
        startsByRequestId.defaultReturnValue(ABSENT);
    }

    void onRequest(ClientRequest request, long arrivalNanos) {
        if (request.getBodyCase() == Request.BodyCase.CANCEL_STREAM) {
            // A stream that is cancelled before its first response gets none.
            startsByRequestId.remove(request.id());
        } else if (!GroupService.isStreamControl(request) && request.getBodyCase() != Request.BodyCase.PING) {
            long seriesIndex = recorder.getSeriesIndex(loopIndex, request.groupId(), routes);
            startsByRequestId.put(
                    request.id(),
                    toShiftedMicros(arrivalNanos)
                            | seriesIndex << FIELD_BITS
                            | classifyRequest(request).ordinal());
        }
    }

    void onResponse(ClientResponse response, long nowNanos) {
        long start = startsByRequestId.remove(response.getId());
        if (start != ABSENT) {
            long latencyMicros = (toShiftedMicros(nowNanos) - (start & -1L << TIME_SHIFT)) >> TIME_SHIFT;
            recorder.recordRequest(
                    loopIndex,
                    (int) (start >> FIELD_BITS) & FIELD_MASK,
                    OPERATIONS.get((int) start & FIELD_MASK),
                    response.getFailureCode(),
                    latencyMicros);
        }
    }

    private static long toShiftedMicros(long nanos) {
        return (nanos / 1000) << TIME_SHIFT;
    }

    private static RequestOperation classifyRequest(ClientRequest request) {
        if (request instanceof ClientRequest.Get) {
            return RequestOperation.GET;
        }
        if (request instanceof ClientRequest.Put) {
            return RequestOperation.PUT;
        }
        return switch (request.getBodyCase()) {
            case WRITE -> classifyCommand(request.toMessage().getWrite().getCommand());
            case RANGE ->
                request.toMessage().getRange().getRangeEnd().isEmpty() ? RequestOperation.GET : RequestOperation.RANGE;
            case READ_TXN -> RequestOperation.TXN;
            case RENEW_SESSIONS -> RequestOperation.RENEW;
            case GET_SESSION, LIST_SESSIONS, REPORT_EXIT -> RequestOperation.SESSION;
            case GET_LEADER, LIST_ELECTIONS -> RequestOperation.ELECTION;
            case GET_SHARD_SET, LIST_SHARD_SETS -> RequestOperation.SHARDS;
            case WATCH, OBSERVE_LEADER, OBSERVE_SHARD_SET, WATCH_GRANTS -> RequestOperation.WATCH;
            case ADMIN -> RequestOperation.ADMIN;
            default -> RequestOperation.OTHER;
        };
    }

    private static RequestOperation classifyCommand(Command command) {
        return switch (command.getBodyCase()) {
            case PUT -> RequestOperation.PUT;
            case DELETE_RANGE -> RequestOperation.DELETE;
            case TXN -> RequestOperation.TXN;
            case OPEN_SESSION, CLOSE_SESSION, REVOKE_SESSION -> RequestOperation.SESSION;
            case CAMPAIGN, RESIGN, PROCLAIM -> RequestOperation.ELECTION;
            case JOIN_SHARD_SET,
                    LEAVE_SHARD_SET,
                    START_LEAVING_SHARD_SET,
                    RESIGN_SHARDS,
                    CLEAR_STUCK_MEMBER,
                    REPORT_PREPARATIONS -> RequestOperation.SHARDS;
            default ->
                CommandHandlers.getHandler(command).isAdministrative(command)
                        ? RequestOperation.ADMIN
                        : RequestOperation.OTHER;
        };
    }
}
