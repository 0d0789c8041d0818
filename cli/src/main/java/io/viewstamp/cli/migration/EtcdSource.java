package io.viewstamp.cli.migration;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.etcd.EtcdMethods;
import io.viewstamp.etcd.proto.Etcd;
import io.viewstamp.security.TlsFailures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reads from the members of one etcd cluster, and continues on the next member after a failure. It never writes. */
public final class EtcdSource implements AutoCloseable {
    /** As a key and as the end of a range, it selects all keys. */
    static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Set<Status.Code> TRANSIENT_CODES = Set.of(
            Status.Code.UNAVAILABLE,
            Status.Code.DEADLINE_EXCEEDED,
            Status.Code.CANCELLED,
            Status.Code.UNKNOWN,
            Status.Code.INTERNAL,
            Status.Code.UNAUTHENTICATED);

    /** Is called before each retry, and may end the retries with an exception. */
    interface FailureHandler {
        void onFailure(String reason, Duration outage);
    }

    private final List<ManagedChannel> channels;
    private final Etcd.@Nullable AuthenticateRequest credentials;
    private FailureHandler failureHandler;
    private int channelIndex;
    private @Nullable String token;
    private long clusterId;
    private long highestRevision;

    EtcdSource(List<ManagedChannel> channels, Etcd.@Nullable AuthenticateRequest credentials, Duration timeout) {
        this.channels = channels;
        this.credentials = credentials;
        failureHandler = (reason, outage) -> {
            if (outage.compareTo(timeout) >= 0) {
                throw new CommandException(ExitCode.UNAVAILABLE, reason);
            }
        };
    }

    FailureHandler getFailureHandler() {
        return failureHandler;
    }

    void setFailureHandler(FailureHandler handler) {
        failureHandler = handler;
    }

    /** Returns a revision that includes every write that etcd had acknowledged before the call. */
    long fetchRevision() {
        Etcd.RangeRequest request = Etcd.RangeRequest.newBuilder()
                .setKey(ZERO_BYTE)
                .setCountOnly(true)
                .build();
        Etcd.ResponseHeader header = call(EtcdMethods.RANGE, request).getHeader();
        checkCluster(header);
        if (header.getRevision() < highestRevision) {
            throw new CommandException(
                    ExitCode.NEGATIVE,
                    "etcd has gone back from revision " + highestRevision + " to " + header.getRevision());
        }
        highestRevision = header.getRevision();
        return highestRevision;
    }

    void checkCluster(Etcd.ResponseHeader header) {
        if (clusterId != 0 && header.getClusterId() != clusterId) {
            throw CommandException.ofUsage("the endpoints of --from-etcd belong to different clusters");
        }
        clusterId = header.getClusterId();
    }

    /** Throws {@link StatusRuntimeException} if etcd refuses the request. */
    <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return ClientCalls.blockingUnaryCall(
                        getChannel(), method, CallOptions.DEFAULT.withDeadlineAfter(CALL_TIMEOUT), request);
            } catch (StatusRuntimeException e) {
                prepareRetry(e.getStatus(), startNanos);
            }
        }
    }

    /** Selects the next member, unless {@code status} is final. The failures have lasted since {@code startNanos}. */
    void prepareRetry(Status status, long startNanos) {
        if (!TRANSIENT_CODES.contains(status.getCode())) {
            throw status.asRuntimeException();
        }
        failureHandler.onFailure(
                "etcd at " + channels.get(channelIndex).authority() + " does not answer: " + describeStatus(status),
                Duration.ofNanos(System.nanoTime() - startNanos));
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
        token = null;
        channelIndex = (channelIndex + 1) % channels.size();
        channels.get(channelIndex).resetConnectBackoff();
    }

    public static String describeStatus(Status status) {
        String description = Objects.requireNonNullElse(
                status.getDescription(), status.getCode().name());
        String firstLine = description.lines().findFirst().orElse("");
        return switch (status.getCause()) {
            case null -> firstLine;
            case SSLException failure -> "TLS has failed: " + TlsFailures.describeFailure(failure);
            case Throwable cause -> firstLine + ": " + cause.getMessage();
        };
    }

    Channel getChannel() {
        ManagedChannel channel = channels.get(channelIndex);
        if (credentials != null && token == null) {
            token = ClientCalls.blockingUnaryCall(
                            channel,
                            EtcdMethods.AUTHENTICATE,
                            CallOptions.DEFAULT.withDeadlineAfter(CALL_TIMEOUT),
                            credentials)
                    .getToken();
        }
        Metadata headers = new Metadata();
        // A member without a leader then ends a watch, instead of leaving it silent.
        headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
        if (token != null) {
            headers.put(Metadata.Key.of("token", Metadata.ASCII_STRING_MARSHALLER), token);
        }
        return ClientInterceptors.intercept(channel, MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    @Override
    public void close() {
        channels.forEach(ManagedChannel::shutdownNow);
    }
}
