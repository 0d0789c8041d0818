package io.viewstamp.server.hosting;

import io.viewstamp.protocol.Response;
import io.viewstamp.protocol.Write;
import io.viewstamp.statemachine.Caller;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The open requests and streams of one connection to one group. A response to any other id is discarded. */
final class GroupCaller implements Caller {
    private static final int MAX_STREAM_COUNT = 16_384;

    /** A stream lives too long to count as load. */
    private static final int STREAM_WEIGHT = 0;

    private static final int NOT_OPEN = -1;

    /** Marks a request within the allowance of its connection. */
    private static final int WITHIN_ALLOWANCE = -2;

    private final RequestSource source;
    private final GroupRequests requests;
    private final AdmissionControl admission;
    private final AdmissionControl.CallerAccount account;
    private final Long2IntOpenHashMap weightsById = createWeightTable();
    private final WriteGate writeGate = new WriteGate();
    private int streamCount;
    private long lastActiveIteration = -1;

    GroupCaller(
            RequestSource source,
            GroupRequests requests,
            AdmissionControl admission,
            AdmissionControl.GroupAccount groupAccount) {
        this.source = source;
        this.requests = requests;
        this.admission = admission;
        this.account = new AdmissionControl.CallerAccount(groupAccount);
    }

    private static Long2IntOpenHashMap createWeightTable() {
        Long2IntOpenHashMap table = new Long2IntOpenHashMap(16);
        table.defaultReturnValue(NOT_OPEN);
        return table;
    }

    RequestSource getSource() {
        return source;
    }

    GroupRequests getRequests() {
        return requests;
    }

    /** Returns true at the first call in an iteration. */
    boolean markActive(long iterationNumber) {
        boolean first = lastActiveIteration != iterationNumber;
        lastActiveIteration = iterationNumber;
        return first;
    }

    boolean isOpen(long requestId) {
        return weightsById.containsKey(requestId);
    }

    boolean isOpenStream(long requestId) {
        return weightsById.get(requestId) == STREAM_WEIGHT;
    }

    boolean tryOpenRequest(long requestId, int weight, boolean renewal) {
        if (admission.tryAcquireAllowance(source.getAccount(), weight)) {
            weightsById.put(requestId, WITHIN_ALLOWANCE);
            return true;
        }
        if (!admission.hasCapacity(account, renewal) && !source.isNode()) {
            return false;
        }
        weightsById.put(requestId, weight);
        admission.addWeight(account, weight);
        return true;
    }

    boolean tryOpenWrite(long requestId, int weight, Write write) {
        if (writeGate.isBlocked(write)) {
            return false;
        }
        boolean admitted = tryOpenRequest(requestId, weight, false);
        writeGate.recordDecision(write, admitted);
        return admitted;
    }

    boolean tryOpenStream(long requestId) {
        if (streamCount >= MAX_STREAM_COUNT || !admission.hasCapacity(account, false)) {
            return false;
        }
        weightsById.put(requestId, STREAM_WEIGHT);
        streamCount++;
        return true;
    }

    void finish(long requestId) {
        int weight = weightsById.remove(requestId);
        if (weight == STREAM_WEIGHT) {
            streamCount--;
        } else if (weight == WITHIN_ALLOWANCE) {
            admission.releaseAllowance(source.getAccount());
        } else if (weight != NOT_OPEN) {
            admission.addWeight(account, -weight);
        }
    }

    /** Ends everything that is open, with the response for its id unless that is null. */
    void finishAll(LongFunction<@Nullable Response> responseFactory) {
        for (long requestId : weightsById.keySet().toLongArray()) {
            Response response = responseFactory.apply(requestId);
            finish(requestId);
            if (response != null) {
                source.send(response);
            }
        }
    }

    @Override
    public void send(Response response) {
        int weight = weightsById.get(response.getId());
        if (weight == NOT_OPEN) {
            return;
        }
        if (weight != STREAM_WEIGHT || response.hasFailure()) {
            finish(response.getId());
        }
        source.send(response);
    }

    @Override
    public boolean isWritable() {
        return source.isWritable();
    }

    @Override
    public boolean isNode() {
        return source.isNode();
    }
}
