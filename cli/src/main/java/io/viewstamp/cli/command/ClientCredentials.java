package io.viewstamp.cli.command;

import io.viewstamp.client.ClientBuilder;
import io.viewstamp.security.ByteOrderMark;
import io.viewstamp.security.ClientTls;
import io.viewstamp.security.SecretPaths;
import io.viewstamp.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options by which a client command trusts a cluster and identifies itself. None has a secret as its value. */
final class ClientCredentials {
    static final List<String> OPTION_NAMES =
            List.of("--tls-ca", "--tls-certificate", "--tls-key", "--access-token-file", "--tls-revocation-list");

    private static final Logger LOG = LoggerFactory.getLogger(ClientCredentials.class);
    private static final String TOKEN_VARIABLE = "VIEWSTAMP_ACCESS_TOKEN";

    @Option(
            names = "--tls-ca",
            order = 94,
            paramLabel = "FILE",
            description = "Use TLS, and trust these CAs. Default: $VIEWSTAMP_TLS_CA.")
    @Nullable
    Path caFile;

    @Option(
            names = "--tls-certificate",
            order = 95,
            paramLabel = "FILE",
            description = "Default: $VIEWSTAMP_TLS_CERTIFICATE.")
    @Nullable
    Path certificateFile;

    @Option(names = "--tls-key", order = 96, paramLabel = "FILE", description = "Default: $VIEWSTAMP_TLS_KEY.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--access-token-file",
            order = 97,
            paramLabel = "FILE",
            description = "Default: $VIEWSTAMP_ACCESS_TOKEN_FILE, or the token in $VIEWSTAMP_ACCESS_TOKEN.")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--tls-revocation-list",
            order = 98,
            paramLabel = "FILE",
            description =
                    "Refuse nodes with these serial numbers, one per line. Default: $VIEWSTAMP_TLS_REVOCATION_LIST.")
    @Nullable
    Path revocationListFile;

    ClientBuilder configureClient(ClientBuilder builder, Map<String, String> environment) {
        String token = tokenFile != null
                ? readToken(tokenFile)
                : environment.getOrDefault(TOKEN_VARIABLE, "").strip();
        if ((certificateFile == null) != (keyFile == null)) {
            throw CommandException.ofUsage("--tls-certificate and --tls-key must be given together");
        }
        if (caFile == null) {
            if (certificateFile != null || !token.isEmpty()) {
                throw CommandException.ofUsage("a certificate or an access token needs --tls-ca");
            }
            if (revocationListFile != null) {
                throw CommandException.ofUsage("--tls-revocation-list needs --tls-ca");
            }
            return builder;
        }
        try {
            builder.tls(
                    certificateFile == null || keyFile == null
                            ? ClientTls.loadFiles(caFile, revocationListFile)
                            : ClientTls.loadFiles(new TlsFiles(caFile, certificateFile, keyFile), revocationListFile));
        } catch (IOException e) {
            throw CommandException.ofUsage(CommandException.describe(e));
        }
        return builder.accessToken(tokenFile == null ? () -> token : createTokenSupplier(tokenFile, token));
    }

    /** Reads {@code file} for each connection. While it is invalid, as during its rotation, the last token stays in use. */
    static Supplier<String> createTokenSupplier(Path file, String firstToken) {
        AtomicReference<String> lastToken = new AtomicReference<>(firstToken);
        return () -> {
            try {
                // A pipe can be read only once, and a second opening could block.
                if (Files.isRegularFile(file)) {
                    lastToken.set(readToken(file));
                }
            } catch (CommandException e) {
                LOG.warn("The previous access token stays in use: {}", e.getMessage());
            }
            return Objects.requireNonNull(lastToken.get());
        };
    }

    /** Returns the variables that give a child process the same options. */
    Map<String, String> listVariables() {
        Map<String, String> variables = new HashMap<>();
        @Nullable Path[] files = {caFile, certificateFile, keyFile, tokenFile, revocationListFile};
        for (int index = 0; index < files.length; index++) {
            Path file = files[index];
            if (file != null) {
                variables.put(
                        OptionSources.getVariableName(OPTION_NAMES.get(index)),
                        file.toAbsolutePath().toString());
            }
        }
        return variables;
    }

    private static String readToken(Path file) {
        try {
            SecretPaths.checkPath(file);
        } catch (IOException e) {
            throw CommandException.ofUsage("--access-token-file: " + e.getMessage());
        }
        try {
            String token = ByteOrderMark.removeMarks(Files.readString(file)).strip();
            if (!token.matches("\\p{Graph}{1,1024}")) {
                throw CommandException.ofUsage(file + " does not contain one token of 1 to 1024 ASCII characters");
            }
            return token;
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
    }
}
