package io.viewstamp.server.budget;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DiskReservationsTest {
    private static final DiskSpace SPACE = new DiskSpace(400, 120);

    private final DiskReservations reservations = new DiskReservations();

    @Test
    void fileThatIsWrittenDuringAMeasurementStaysReservedUntilTheNext() {
        reservations.reserveBytes(100);
        reservations.measureDisk(() -> {
            reservations.onWritten(100);
            return SPACE;
        });
        assertThat(reservations.canReserve(100, false)).isFalse();

        reservations.measureDisk(() -> SPACE);
        assertThat(reservations.canReserve(100, false)).isTrue();
    }

    @Test
    void fileLeavesAMarginOnlyWhileWaitingCanFreeSpace() {
        reservations.measureDisk(() -> SPACE);

        assertThat(reservations.canReserve(110, true)).isFalse();
        assertThat(reservations.canReserve(70, true)).isTrue();
        assertThat(reservations.canReserve(110, false)).isTrue();
    }
}
