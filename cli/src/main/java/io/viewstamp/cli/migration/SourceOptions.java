package io.viewstamp.cli.migration;

import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.protocol.HostAndPort;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The endpoints and the credentials of the source. */
public final class SourceOptions {
    public static final List<String> VARIABLE_OPTION_NAMES =
            List.of("--etcd-cacert", "--etcd-cert", "--etcd-key", "--etcd-user");

    /** Exceeds etcd's largest request, which bounds a value and a fragment of a watch. */
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    @Option(
            names = "--from-etcd",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The members of etcd, as [http[s]://]HOST:PORT.")
    List<String> endpoints = List.of();

    @Option(
            names = "--etcd-cacert",
            paramLabel = "FILE",
            description = "The CA of etcd's certificates. Default: the system's.")
    @Nullable
    Path caFile;

    @Option(names = "--etcd-cert", paramLabel = "FILE", description = "A client certificate for etcd.")
    @Nullable
    Path certificateFile;

    @Option(names = "--etcd-key", paramLabel = "FILE", description = "Its private key.")
    @Nullable
    Path keyFile;

    @Option(
            names = "--etcd-user",
            paramLabel = "NAME:PASSWORD",
            description = "A user of etcd that may read all keys. Default: $VIEWSTAMP_ETCD_USER.")
    @Nullable
    String user;

    /** Returns a source that retries each call for {@code timeout}. */
    public EtcdSource openSource(Duration timeout) {
        if ((certificateFile == null) != (keyFile == null)) {
            throw CommandException.ofUsage("--etcd-cert and --etcd-key need each other");
        }
        GrpcLog.installHandler();
        Etcd.AuthenticateRequest credentials = user == null ? null : parseUser(user);
        List<NettyChannelBuilder> builders = endpoints.stream()
                .map(String::strip)
                .map(this::configureChannel)
                .toList();
        return new EtcdSource(builders.stream().map(NettyChannelBuilder::build).toList(), credentials, timeout);
    }

    private static Etcd.AuthenticateRequest parseUser(String text) {
        int separator = text.indexOf(':');
        if (separator < 1) {
            throw CommandException.ofUsage("--etcd-user must be NAME:PASSWORD");
        }
        return Etcd.AuthenticateRequest.newBuilder()
                .setName(text.substring(0, separator))
                .setPassword(text.substring(separator + 1))
                .build();
    }

    private NettyChannelBuilder configureChannel(String endpoint) {
        String address = endpoint.replaceFirst("^https?://", "").replaceFirst("/$", "");
        if (!HostAndPort.isValid(address)) {
            throw CommandException.ofUsage("--from-etcd '" + endpoint + "' is not [http[s]://]HOST:PORT");
        }
        boolean hasTlsFiles = caFile != null || certificateFile != null;
        if (hasTlsFiles && endpoint.startsWith("http://")) {
            throw CommandException.ofUsage(
                    "--from-etcd '" + endpoint + "' needs https://, because TLS files are given");
        }
        HostAndPort parsed = HostAndPort.parse(address);
        NettyChannelBuilder builder = NettyChannelBuilder.forAddress(parsed.host(), parsed.port())
                .maxInboundMessageSize(MAX_RESPONSE_BYTES)
                .keepAliveTime(10, TimeUnit.SECONDS)
                .keepAliveTimeout(10, TimeUnit.SECONDS);
        return hasTlsFiles || endpoint.startsWith("https://")
                ? builder.sslContext(createTlsContext())
                : builder.usePlaintext();
    }

    private static InputStream openFile(Path file) {
        try {
            return new ByteArrayInputStream(Files.readAllBytes(file));
        } catch (IOException e) {
            throw CommandException.ofFile("read", file, e);
        }
    }

    private SslContext createTlsContext() {
        try {
            SslContextBuilder builder = GrpcSslContexts.forClient();
            if (caFile != null) {
                builder.trustManager(openFile(caFile));
            }
            if (certificateFile != null && keyFile != null) {
                builder.keyManager(openFile(certificateFile), openFile(keyFile));
            }
            return builder.build();
        } catch (IOException | IllegalArgumentException e) {
            throw CommandException.ofUsage(
                    "--etcd-cacert, --etcd-cert or --etcd-key is no valid PEM file: " + e.getMessage());
        }
    }
}
