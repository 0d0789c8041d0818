package io.viewstamp.server.serving;

import io.viewstamp.protocol.Command;
import io.viewstamp.protocol.Failure;
import io.viewstamp.protocol.FailureCode;
import io.viewstamp.protocol.FailureReason;
import io.viewstamp.protocol.LimitedRequests;
import io.viewstamp.protocol.NamespaceConfiguration;
import io.viewstamp.protocol.Request;
import io.viewstamp.server.admission.OpenRequest;
import io.viewstamp.server.admission.RequestThrottle;
import io.viewstamp.server.admission.WriteNumbers;
import io.viewstamp.statemachine.codec.ClientRequest;
import io.viewstamp.statemachine.codec.GetBatch;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Applies the configured rates of a namespace to the requests that read or store keys. The primary limits the writes. Each
 * member limits its own reads, and also charges those that the others report. See journal/decisions/tenants.md.
 */
final class RateLimits {
    /** Makes the loop that built a batch send its gets one by one, so that their clients take turns. */
    private static final Failure BATCH_REFUSAL = Failure.newBuilder()
            .setCode(FailureCode.OVERLOADED)
            .setReason(FailureReason.RATE_LIMITED)
            .build();

    private final RequestThrottle writes;
    private final RequestThrottle reads;

    RateLimits(LongSupplier clock, Consumer<OpenRequest> output) {
        writes = new RequestThrottle("writes_per_second", clock, output);
        reads = new RequestThrottle("reads_per_second", clock, output);
    }

    void setConfiguration(NamespaceConfiguration configuration) {
        writes.setRate(configuration.getWritesPerSecond());
        reads.setRate(configuration.getReadsPerSecond());
    }

    /** Returns true if the output receives {@code open}, or it is refused. Otherwise no limit applies to it. */
    boolean tryThrottle(OpenRequest open, ServingReplica replica) {
        return switch (open.request.getBodyCase()) {
            case WRITE -> writes.isActive() && tryThrottleWrite(open, replica.isServing());
            case RANGE, READ_TXN -> reads.isActive() && tryThrottleRead(open);
            default -> false;
        };
    }

    private boolean tryThrottleWrite(OpenRequest open, boolean isPrimary) {
        long clientId = WriteNumbers.of(open.request).clientId();
        if (isPrimary && !open.caller.isNode() && isLimitedWrite(open.request)) {
            writes.addRequest(open, clientId);
            return true;
        }
        return clientId != 0 && writes.tryDelayUnlimitedRequest(open, clientId, !accessesKeys(open.request));
    }

    /** Any other write concerns a session, an election or a shard set. */
    private static boolean accessesKeys(ClientRequest request) {
        if (request instanceof ClientRequest.General(Request message)) {
            Command command = message.getWrite().getCommand();
            return command.hasTxn() || command.hasDeleteRange();
        }
        return true;
    }

    /** A backup has charged the reads that it forwards. */
    private boolean tryThrottleRead(OpenRequest open) {
        if (open.caller.isNode()
                || open.caller.getSource().isForwardingMember()
                || (open.request instanceof ClientRequest.General(Request read)
                        && !LimitedRequests.isLimitedRead(read))) {
            return false;
        }
        if (open.request instanceof GetBatch) {
            open.refuse(BATCH_REFUSAL);
        } else {
            reads.addRequest(open, open.caller);
        }
        return true;
    }

    private static boolean isLimitedWrite(ClientRequest request) {
        if (request instanceof ClientRequest.Put put) {
            return !put.write().isConditional() || put.write().sessionId() == 0;
        }
        return LimitedRequests.isLimitedWrite(request.toMessage().getWrite().getCommand());
    }

    boolean limitsReads() {
        return reads.isActive();
    }

    void chargePeerReads(long readCount) {
        reads.chargeDebt(readCount);
    }

    /** Returns the number of reads that this member has admitted under the limit since the previous tick. */
    long tick() {
        writes.tick();
        reads.tick();
        return reads.pollAdmittedCount();
    }

    boolean isIdle() {
        return writes.isIdle() && reads.isIdle();
    }
}
