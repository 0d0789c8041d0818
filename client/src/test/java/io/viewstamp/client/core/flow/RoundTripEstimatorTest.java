package io.viewstamp.client.core.flow;

import static io.viewstamp.client.core.runtime.Durations.MILLISECOND_NANOS;
import static io.viewstamp.client.core.runtime.Durations.SECOND_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
    private final RoundTripEstimator estimator = new RoundTripEstimator();

    @Test
    void roundTripToADistantNodeIsNeitherDelayedNorLate() {
        for (int second = 0; second < 100; second += 10) {
            assertThat(estimator.recordSample(250 * MILLISECOND_NANOS, 0, second * SECOND_NANOS))
                    .isZero();
            assertThat(estimator.getTimeoutNanos((second + 10) * SECOND_NANOS)).isGreaterThan(250 * MILLISECOND_NANOS);
        }
    }

    @Test
    void delayInTheNodeIsNotAttributedToTheNetwork() {
        estimator.recordSample(MILLISECOND_NANOS, 0, 0);
        assertThat(estimator.recordSample(301 * MILLISECOND_NANOS, 200 * MILLISECOND_NANOS, 0))
                .isEqualTo(100 * MILLISECOND_NANOS);
    }

    @Test
    void stallIsForgottenWithTime() {
        estimator.recordSample(MILLISECOND_NANOS, 0, 0);
        long healthyTimeoutNanos = estimator.getTimeoutNanos(0);
        estimator.recordSample(SECOND_NANOS, 0, SECOND_NANOS);
        assertThat(estimator.getTimeoutNanos(SECOND_NANOS)).isGreaterThan(SECOND_NANOS);

        assertThat(estimator.getTimeoutNanos(20 * SECOND_NANOS)).isEqualTo(healthyTimeoutNanos);
        estimator.recordSample(MILLISECOND_NANOS, 0, 60 * SECOND_NANOS);
        assertThat(estimator.getMeanNanos()).isLessThan(2 * MILLISECOND_NANOS);
    }
}
