package io.viewstamp.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.client.ViewstampClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientCredentialsTest {
    @Test
    void rotatedTokenFileIsReadAgainUnlessItIsInvalid(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("token"), "first\n");
        Supplier<String> supplier = ClientCredentials.createTokenSupplier(file, "first");

        Files.writeString(file, "second\n");
        assertThat(supplier.get()).isEqualTo("second");
        Files.writeString(file, "");
        assertThat(supplier.get()).isEqualTo("second");
        Files.delete(file);
        assertThat(supplier.get()).isEqualTo("second");
    }

    @Test
    void tokenInsteadOfItsPathIsNotPrinted() {
        String token = "viewstamp_" + "x".repeat(43);
        ClientCredentials credentials = new ClientCredentials();
        credentials.tokenFile = Path.of(token);

        assertThatThrownBy(() -> credentials.configureClient(ViewstampClient.builder(), Map.of()))
                .hasMessageContaining("--access-token-file")
                .hasMessageNotContaining(token);
    }
}
