package io.viewstamp.simulator.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.Condition;
import io.viewstamp.client.Entry;
import io.viewstamp.client.InvalidArgumentException;
import io.viewstamp.client.KeyRange;
import io.viewstamp.client.Operation;
import io.viewstamp.client.Transaction;
import io.viewstamp.client.TransactionResult;
import org.junit.jupiter.api.Test;

/** A transaction cannot read a second page, so its ranges must be complete. A page has 2 MiB. */
class LargeTransactionTest extends ScriptedFailureTest {
    private static final Operation GET_ALL = Operation.get(KeyRange.prefix("large/"));

    private void putLargeValues(int keyCount) {
        for (int index = 0; index < keyCount; index++) {
            client.put("large/" + index, "x".repeat(1_000_000));
        }
    }

    @Test
    void rangeLargerThanOnePageIsComplete() {
        startCluster();
        putLargeValues(3);

        TransactionResult result = client.await(client.namespace.commitAsync(
                Transaction.when(Condition.versionEquals("large/0", 1)).then(GET_ALL)));

        assertThat(result.getEntries(0).stream().map(Entry::keyString))
                .containsExactly("large/0", "large/1", "large/2");
    }

    @Test
    void rangeAboveTheResponseLimitFailsTheTransaction() {
        startCluster();
        putLargeValues(5);
        Transaction readAndDelete = Transaction.of(GET_ALL, Operation.delete(KeyRange.prefix("large/")));

        assertThatThrownBy(() -> client.await(client.namespace.commitAsync(readAndDelete)))
                .hasCauseInstanceOf(InvalidArgumentException.class)
                .hasMessageContaining("the response exceeds");
        assertThat(client.await(client.namespace.listAsync("large/")).entries().size())
                .isEqualTo(5);
    }
}
