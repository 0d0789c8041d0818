package io.viewstamp.statemachine.log;

import static io.viewstamp.statemachine.Requests.put;
import static io.viewstamp.statemachine.Requests.read;
import static io.viewstamp.statemachine.Requests.selectRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.protocol.FailureCode;
import io.viewstamp.statemachine.TestCaller;
import io.viewstamp.statemachine.TestGroup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TimeSlicerTest {
    private final TestGroup group = TestGroup.createActive();
    private final TestCaller scanner = new TestCaller();

    /** Confirms three scans and then a point read; each scan uses up a time slice. */
    @BeforeEach
    void confirmScans() {
        group.execute(put("a", "1"));
        scanner.onSend = () -> group.nowMillis++;
        for (int index = 0; index < 3; index++) {
            group.send(read(selectRange("a", "b")), scanner);
        }
        TestCaller pointReader = group.send(read(selectRange("a", "")));
        group.runConfirmations();
        assertThat(scanner.responses).hasSize(1);
        assertThat(pointReader.getOnlyResponse().getRange().getKeyValuesCount()).isEqualTo(1);
    }

    @Test
    void waitingScansRunInLaterIterations() {
        group.runDeferredActions();
        assertThat(scanner.responses)
                .map(response -> response.getRange().getKeyValuesCount())
                .containsExactly(1, 1, 1);
    }

    @Test
    void sliceGrowsAfterALongIteration() {
        group.nowMillis += 100;
        group.runInNextIteration(() -> group.primary.stopReads());
        group.runDeferredActions();
        assertThat(scanner.responses).hasSize(3).noneMatch(response -> response.hasFailure());
    }

    @Test
    void waitingScansAreRedirectedByAViewChange() {
        group.primary.stopReads();
        group.runDeferredActions();
        assertThat(scanner.responses.subList(1, scanner.responses.size()))
                .map(response -> response.getFailure().getCode())
                .containsExactly(FailureCode.NOT_PRIMARY, FailureCode.NOT_PRIMARY);
    }
}
