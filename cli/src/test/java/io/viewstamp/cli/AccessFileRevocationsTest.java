package io.viewstamp.cli;

import static io.viewstamp.cli.security.AccessFile.parsePolicy;
import static io.viewstamp.cli.security.AccessFileRevocations.applyRevocations;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.viewstamp.security.AccessPolicy;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessFileRevocationsTest {
    private static final String FIRST_TOKEN = "{ sha256 = '" + AccessPolicy.hashToken("first") + "' }";
    private static final String SECOND_TOKEN = "{ sha256 = '" + AccessPolicy.hashToken("second") + "' }";
    private static final String EDITED_TABLE = "[clients.edited]\nread = ['orders']\n";
    private static final String REMOVED_TABLE = "[clients.removed]\nadmin = ['*']\n";
    private static final String WORKER_TABLE =
            "[clients.worker]\nwrite = ['*']\ntokens = [" + FIRST_TOKEN + ", " + SECOND_TOKEN + "]\n";
    private static final AccessPolicy PREVIOUS = parsePolicy(EDITED_TABLE + REMOVED_TABLE + WORKER_TABLE);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[clients.edited]\nreed = ['orders']\n",
                "[clients.edited]\nread = ['orders'\n",
                "[clients.edited\nread = ['orders']\n",
                "[client.edited]\nread = ['orders']\n",
                "[clients.edited]\nread = ['other']\n[clients.edited]\nread = ['third']\n"
            })
    void invalidTableKeepsItsRightsWhileTheOthersRevoke(String invalidTable) {
        String serialNumbers = "revoked-serial-numbers = ['0A:1B', # 'FF'\n 'C']\n";
        String workerTable = "[clients.worker]\nread = ['orders']\ntokens = [" + FIRST_TOKEN + "]\n";
        String text = serialNumbers + invalidTable + "# [clients.removed]\n" + workerTable;
        assertThatIllegalArgumentException().isThrownBy(() -> parsePolicy(text));

        assertThat(applyRevocations(PREVIOUS, text)).isEqualTo(parsePolicy(serialNumbers + EDITED_TABLE + workerTable));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[clients.other]\nraed = ['removed', 'edited']\n",
                "[clients.other]\nremoved = ['edited'\n",
                "[clients.removed.eu]\n[clients.edited.eu]\n"
            })
    void namesInsideAnotherInvalidTableKeepNoRights(String invalidTable) {
        String validTables =
                "[clients.edited]\n[clients.'worker']\nwrite = ['*']\n[[clients.worker.tokens]]\nsha256 = '"
                        + AccessPolicy.hashToken("first") + "'\n";

        assertThat(applyRevocations(PREVIOUS, validTables + invalidTable)).isEqualTo(parsePolicy(validTables));
    }

    @Test
    void invalidFileGrantsNothing() {
        String text = EDITED_TABLE.replace("read", "admin") + REMOVED_TABLE + WORKER_TABLE
                + "[clients.added]\nadmin = ['*']\n[clients.misspelled]\nreed = []\n";

        assertThat(applyRevocations(PREVIOUS, text)).isEqualTo(PREVIOUS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[clients", "name = 'n1'\n"})
    void fileWithoutAValidTableRemovesNoClient(String text) {
        assertThat(applyRevocations(PREVIOUS, text)).isEqualTo(PREVIOUS);
    }

    @Test
    void serialNumberBelowATableIsRevoked() {
        AccessPolicy policy = applyRevocations(
                PREVIOUS, EDITED_TABLE + REMOVED_TABLE + WORKER_TABLE + "revoked-serial-numbers = [\"1F\"]\n");

        assertThat(policy.revokedSerialNumbers()).containsExactly(BigInteger.valueOf(0x1F));
        assertThat(policy.clientsByName()).isEqualTo(PREVIOUS.clientsByName());
    }
}
