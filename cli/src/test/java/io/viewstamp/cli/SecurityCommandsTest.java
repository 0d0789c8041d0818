package io.viewstamp.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.viewstamp.cli.command.Terminal;
import io.viewstamp.cli.security.AccessFile;
import io.viewstamp.security.AccessPolicy;
import io.viewstamp.security.Principal;
import io.viewstamp.security.Right;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The creation of credentials, and the refusal of wrong files. */
@Timeout(60)
class SecurityCommandsTest {
    @TempDir
    Path directory;

    /** Replaces DIR in {@code commandLine}, and returns the output and the error output. */
    private String runCommand(int expectedExitCode, String commandLine) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        PrintStream output = new PrintStream(bytes, true, StandardCharsets.UTF_8);
        int exitCode = Main.runCommand(
                new Terminal(InputStream.nullInputStream(), output, output, Map.of()),
                commandLine.replace("DIR", directory.toString()).split(" ", -1));
        String text = bytes.toString(StandardCharsets.UTF_8);
        assertThat(exitCode).as(text).isEqualTo(expectedExitCode);
        return text;
    }

    private String getPermissions(String fileName) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(fileName)));
    }

    @Test
    void keysArePrivateAndNeverOverwritten() throws IOException {
        assertThat(runCommand(0, "certificates DIR --node n1=a.example,10.0.0.1,::1 --client admin"))
                .hasLineCount(3);
        String key = Files.readString(directory.resolve("node-n1.key"));

        assertThat(runCommand(1, "certificates DIR --node n2 --node n1")).contains("node-n1.crt already exists");
        assertThat(runCommand(1, "certificates DIR")).contains("ca.crt already exists");
        assertThat(runCommand(2, "certificates DIR --client ../x")).contains("must have 1 to 253");
        assertThat(runCommand(2, "certificates DIR --node n2 --ca-directory DIR/absent"))
                .contains("no such file");
        assertThat(directory.resolve("node-n2.key")).doesNotExist();
        assertThat(runCommand(0, "certificates DIR/renewed --ca-directory DIR --node n1"))
                .hasLineCount(1);

        assertThat(directory.resolve("node-n1.key")).hasContent(key);
        for (String fileName : new String[] {"ca.key", "node-n1.key", "client-admin.key"}) {
            assertThat(getPermissions(fileName)).isEqualTo("rw-------");
        }
    }

    @Test
    void tokenIsPrivateAndOnlyItsHashIsPrinted() throws IOException {
        String line = runCommand(0, "access-token DIR/token");
        String token = Files.readString(directory.resolve("token")).strip();

        assertThat(line).doesNotContain(token);
        assertThat(getPermissions("token")).isEqualTo("rw-------");
        assertThat(runCommand(1, "access-token DIR/token")).contains("already exists");
        AccessPolicy policy = AccessFile.parsePolicy("[clients.ci]\nread = ['*']\nwrite = ['a']\n" + line);
        assertThat(policy.tokensByHash().get(AccessPolicy.hashToken(token)).principal())
                .isEqualTo(new Principal("ci", Map.of("*", Right.READ, "a", Right.WRITE)));
        assertThat(runCommand(2, "status --access-token-file DIR/token")).contains("needs --tls-ca");
    }

    @Test
    void clientCommandRefusesAWrongRevocationList() throws IOException {
        runCommand(0, "certificates DIR --node n1");
        Files.writeString(directory.resolve("revoked"), "0A:1B  # n2\n\nnode-n1.crt\n");

        assertThat(runCommand(2, "status --tls-revocation-list DIR/revoked")).contains("needs --tls-ca");
        assertThat(runCommand(2, "status --tls-ca DIR/ca.crt --tls-revocation-list DIR/revoked"))
                .contains("line 3 of", "revoked is not a hexadecimal serial number");
        assertThat(runCommand(2, "status --tls-ca DIR/ca.crt --tls-revocation-list DIR/absent"))
                .contains("absent: no such file");
    }

    @ParameterizedTest
    @CsvSource({
        "ca.crt, node-n2.crt, node-n2.key, 'certificate of node n2, not node n1'",
        "ca.crt, client-n1.crt, client-n1.key, 'certificate of client n1, not node n1'",
        "ca.crt, node-n1.crt, node-n2.key, node-n2.key is not the key",
        "ca.crt, node-n1.crt, node-n1.crt, contains no unencrypted PKCS#8 key",
        "other/ca.crt, node-n1.crt, node-n1.key, does not validate",
        "absent, node-n1.crt, node-n1.key, absent: no such file",
        "ca.crt, node-n1.crt, node-n1.key, access.toml: no such file"
    })
    void serverRefusesWrongFiles(String ca, String certificate, String key, String expectedMessage) {
        runCommand(0, "certificates DIR --node n1 --node n2 --client n1");
        runCommand(0, "certificates DIR/other");
        String commandLine = "server --name n1 --listen 127.0.0.1:7401 --seeds 127.0.0.1:7401 --data-directory DIR/data"
                + " --tls-ca DIR/%s --tls-certificate DIR/%s --tls-key DIR/%s".formatted(ca, certificate, key);

        assertThat(runCommand(2, commandLine)).contains("--access-file is missing");
        assertThat(runCommand(2, commandLine + " --access-file DIR/access.toml"))
                .contains(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "client.a.read = []|unknown key",
                "clients.a.reed = []|clients.a has the unknown key",
                "clients.a.read = '*'|clients.a.read must be an array",
                "clients.a.read = ['team-*']|neither the name of a namespace",
                "clients.a.admin = ['_catalog']|neither the name of a namespace",
                "clients.a.tokens = [{ sha256 = 'secret' }]|64 hexadecimal digits",
                "clients.a.tokens = ['secret']|must be a table",
                "revoked-serial-numbers = [12]|not a string of hexadecimal digits",
                "clients.a.tokens = [secret|invalid TOML"
            })
    void invalidAccessFileNamesItsKey(String text, String expectedMessage) {
        assertThatThrownBy(() -> AccessFile.parsePolicy(text))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("secret");
    }
}
