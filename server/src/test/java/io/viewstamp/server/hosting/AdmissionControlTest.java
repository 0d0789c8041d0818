package io.viewstamp.server.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.hosting.AdmissionControl.CallerAccount;
import io.viewstamp.server.hosting.AdmissionControl.ConnectionAccount;
import io.viewstamp.server.hosting.AdmissionControl.GroupAccount;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
    private static final int MAX_WEIGHT = 1000;

    private final AdmissionControl admission = new AdmissionControl(MAX_WEIGHT);

    private int admitUntilRejected(CallerAccount caller, boolean renewal) {
        int admittedCount = 0;
        while (admission.hasCapacity(caller, renewal)) {
            admission.addWeight(caller, 1);
            admittedCount++;
        }
        return admittedCount;
    }

    @Test
    void busyConnectionLeavesRoomForAnotherOfItsGroup() {
        GroupAccount group = new GroupAccount();
        CallerAccount busy = new CallerAccount(group);
        int busyCount = admitUntilRejected(busy, false);
        assertThat(admitUntilRejected(new CallerAccount(group), false)).isGreaterThanOrEqualTo(MAX_WEIGHT / 4);
        admission.addWeight(busy, -busyCount);
        assertThat(admission.hasCapacity(busy, false)).isTrue();
    }

    @Test
    void groupWithManyConnectionsLeavesRoomForAnotherGroup() {
        GroupAccount busy = new GroupAccount();
        for (int index = 0; index < 2 * MAX_WEIGHT; index++) {
            admitUntilRejected(new CallerAccount(busy), false);
        }
        assertThat(admitUntilRejected(new CallerAccount(new GroupAccount()), false))
                .isGreaterThan(MAX_WEIGHT / 5);
    }

    @Test
    void groupWithinItsShareIsNotLimitedPerConnection() {
        admitUntilRejected(new CallerAccount(new GroupAccount()), false);
        GroupAccount quiet = new GroupAccount();
        for (int index = 0; index < 100; index++) {
            admission.addWeight(new CallerAccount(quiet), 1);
        }
        assertThat(admitUntilRejected(new CallerAccount(quiet), false)).isGreaterThanOrEqualTo(MAX_WEIGHT / 4 - 100);
    }

    private int exhaustAllowance(ConnectionAccount connection) {
        int admittedCount = 0;
        while (admission.tryAcquireAllowance(connection, 1)) {
            admittedCount++;
        }
        return admittedCount;
    }

    @Test
    void connectionMayOpenAFewSmallRequestsOnAFullLoop() {
        CallerAccount busy = new CallerAccount(new GroupAccount());
        admitUntilRejected(busy, true);
        ConnectionAccount connection = new ConnectionAccount();

        assertThat(admission.tryAcquireAllowance(connection, 2)).isFalse();
        assertThat(exhaustAllowance(connection)).isEqualTo(2);
        admission.releaseAllowance(connection);
        assertThat(exhaustAllowance(connection)).isOne();
    }

    @Test
    void allowancesOfAllConnectionsAreBounded() {
        int admittedCount = 0;
        for (int index = 0; index < 10 * MAX_WEIGHT; index++) {
            admittedCount += exhaustAllowance(new ConnectionAccount());
        }

        assertThat(admittedCount).isEqualTo(4 * MAX_WEIGHT);
    }

    @Test
    void renewalsHaveABoundedReserveAboveTheLimit() {
        int admittedCount = 0;
        for (int index = 0; index < MAX_WEIGHT; index++) {
            admittedCount += admitUntilRejected(new CallerAccount(new GroupAccount()), false);
        }
        assertThat(admittedCount).isEqualTo(MAX_WEIGHT);
        assertThat(admitUntilRejected(new CallerAccount(new GroupAccount()), true))
                .isEqualTo(MAX_WEIGHT);
    }
}
