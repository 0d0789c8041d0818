package io.viewstamp.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.simulator.cluster.ShutdownInvariant.Resumption;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShutdownInvariantTest {
    private static final byte[] RECORD = {1};
    private static final byte[] NO_RECORD = {};

    private final ShutdownInvariant invariant = new ShutdownInvariant();

    @BeforeEach
    void stopAndRecoverFromAnotherDisk() {
        invariant.onShutdown("n1", RECORD);
        startProcess(NO_RECORD, 1);
        invariant.onOpened("n1");
        invariant.onRecovered("n1", 7);
    }

    @Test
    void copyMustNotResumeWithoutAConfirmation() {
        startProcess(RECORD, 2);
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.UNCONFIRMED);
    }

    @Test
    void confirmedCopyResumesOnceAndMustRecoverWhatTheLaterRunRecovered() {
        startProcess(RECORD, 2);
        invariant.onConfirmed("n1");
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.AFTER_UNWITNESSED_RUN);
        assertThat(invariant.isStartingSuperseded("n1", 7)).isTrue();
        assertThat(invariant.isStartingSuperseded("n1", 8)).isFalse();
        startProcess(RECORD, 3);
        invariant.onConfirmed("n1");
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.REPEATED);
    }

    @Test
    void openedProcessResumesOnlyAfterAConfirmationAndOnlyOnce() {
        startProcess(RECORD, 2);
        invariant.onOpened("n1");
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.UNCONFIRMED);
        invariant.onConfirmed("n1");
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.AFTER_UNWITNESSED_RUN);
        startProcess(RECORD, 3);
        invariant.onOpened("n1");
        invariant.onConfirmed("n1");
        assertThat(invariant.recordResumption("n1")).isEqualTo(Resumption.REPEATED);
    }

    /** The confirmed process is killed after it has deleted its record, and before its replicas start. */
    @ParameterizedTest
    @CsvSource({"2, AFTER_UNWITNESSED_RUN", "3, WITHOUT_SHUTDOWN_RECORD"})
    void confirmedStartContinuesOnlyOnTheSameDisk(int diskReplacementCount, Resumption expected) {
        startProcess(RECORD, 2);
        invariant.onConfirmed("n1");
        startProcess(NO_RECORD, diskReplacementCount);
        assertThat(invariant.recordResumption("n1")).isEqualTo(expected);
    }

    @Test
    void onlyAWitnessThatMissedTheLaterRunMayConfirm() {
        invariant.onDepositAccepted("n2", "n1", 11);
        invariant.onDepositAccepted("n3", "n1", 11);
        invariant.onRunConnected("n2", "n1", 13);
        assertThat(invariant.mayConfirm("n2", "n1", 11)).isFalse();
        assertThat(invariant.mayConfirm("n3", "n1", 11)).isTrue();
        assertThat(invariant.mayConfirm("n4", "n1", 11)).isFalse();
    }

    private void startProcess(byte[] record, int diskReplacementCount) {
        var process = new SimulatedProcess(new Scheduler(null), "n1", new SplittableRandom(1));
        invariant.onStarted("n1", record, diskReplacementCount, process);
    }
}
