package io.viewstamp.statemachine.work;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.Request;
import io.viewstamp.protocol.Response;
import io.viewstamp.statemachine.Caller;
import io.viewstamp.statemachine.TestGroup;
import io.viewstamp.statemachine.codec.ClientResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Returns the work of the longest task that a burst of one of the {@link LargestRequests} causes. Needs a {@link WorkCounter}. */
public final class TaskWorkMeter implements ToLongFunction<String> {
    /** One confirmation or commit releases all of them. */
    private static final int BURST_SIZE = 16;

    /** About that of compiled code, so that the time slices end as on a node. */
    private static final long NANOS_PER_COUNT = 4;

    /** Covers the decisions that follow a change of the members. */
    private static final long OBSERVATION_MILLIS = 4000;

    private final List<Boolean> successes = new ArrayList<>();
    private long maxCount;

    static Stream<LargestRequests.Case> streamCases() {
        return Stream.of(Request.BodyCase.values()).flatMap(kind -> LargestRequests.listCases(kind).stream());
    }

    @Override
    public long applyAsLong(String caseName) {
        LargeNamespace namespace = new LargeNamespace();
        Request request = streamCases()
                .filter(candidate -> candidate.name().equals(caseName))
                .findFirst()
                .orElseThrow()
                .requestFactory()
                .apply(namespace)
                .setId(TestGroup.REQUEST_ID)
                .build();
        TestGroup group = namespace.group;
        long startCount = WorkCounter.getCount();
        group.workNanos = () -> NANOS_PER_COUNT * (WorkCounter.getCount() - startCount);
        group.taskRunner = this::runTask;

        boolean isStreamControl = request.hasCancelStream() || request.hasRequestProgress();
        // No renewal waits for another, so the work of a burst follows the bytes that the loop has read.
        for (int count = request.hasRenewSessions() ? 1 : BURST_SIZE; count > 0; count--) {
            runTask(() -> group.primary.handle(request, isStreamControl ? namespace.caller : new EncodingCaller()));
        }
        group.runUntilIdle();
        group.advanceTime(OBSERVATION_MILLIS);

        if (!isStreamControl) {
            assertThat(successes).as("the successes of %s", caseName).contains(true);
        }
        return maxCount;
    }

    private void runTask(Runnable task) {
        long startCount = WorkCounter.getCount();
        task.run();
        maxCount = Math.max(maxCount, WorkCounter.getCount() - startCount);
    }

    private final class EncodingCaller implements Caller {
        @Override
        public void send(Response response) {
            send(ClientResponse.fromMessage(response));
        }

        @Override
        public void send(ClientResponse response) {
            response.writeTo(new byte[response.getSerializedSize()]);
            successes.add(response.getFailureCode() == null);
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isNode() {
            return true;
        }
    }
}
