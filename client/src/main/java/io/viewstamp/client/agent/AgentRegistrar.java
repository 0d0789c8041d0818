package io.viewstamp.client.agent;

import com.google.protobuf.ByteString;
import io.viewstamp.client.spi.SessionRegistrar;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.SessionSecrets;
import java.io.EOFException;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the open sessions registered with the agent at one socket, also across its restarts. Only its own thread
 * touches the socket, and that thread runs only while a session is open.
 */
public final class AgentRegistrar implements SessionRegistrar {
    private static final Logger LOG = LoggerFactory.getLogger(AgentRegistrar.class);
    private static final String PROBLEM_FORMAT =
            "Cannot use the agent at {}, so a crash leaves this process's grants until their TTL: {}";
    private static final long RECONNECT_DELAY_MILLIS = 250;
    private static final long REFUSAL_DELAY_MILLIS = 5000;
    private static final Map<Path, AgentRegistrar> SHARED_REGISTRARS = new ConcurrentHashMap<>();

    private final Path socket;
    private final String treeToken;

    // Guarded by this.
    private final Set<ReportExitRequest> sessions = new HashSet<>();

    /** The sessions whose state the connection has yet to send: a registration if open, and otherwise its removal. */
    private final Set<ReportExitRequest> changedSessions = new LinkedHashSet<>();

    private @Nullable Selector selector;
    private boolean isRunning;

    /** The last warning since the agent has accepted a connection. Confined to the running thread. */
    private String loggedProblem = "";

    /** With a {@code treeToken} that is not empty, the agent also waits for that token before it ends the sessions. */
    public AgentRegistrar(Path socket, String treeToken) {
        this.socket = socket;
        this.treeToken = treeToken;
    }

    /** Returns the registrar that all clients of this process share, so that they need one thread and one connection. */
    public static AgentRegistrar getShared(Path socket) {
        return SHARED_REGISTRARS.computeIfAbsent(socket, path -> new AgentRegistrar(path, ""));
    }

    /** Logs a warning and returns null if this JVM cannot encode {@code socketName}, as a non-ASCII one in the C locale. */
    public static @Nullable AgentRegistrar findShared(String socketName) {
        try {
            return getShared(Path.of(socketName));
        } catch (InvalidPathException e) {
            LOG.warn(PROBLEM_FORMAT, socketName, e.getReason());
            return null;
        }
    }

    @Override
    public ByteString createSecret() {
        return SessionSecrets.createSecret();
    }

    @Override
    public synchronized void registerSession(ReportExitRequest report) {
        sessions.add(report);
        changedSessions.add(report);
        if (!isRunning) {
            Thread thread = new Thread(this::runConnections, "viewstamp-client-agent");
            thread.setDaemon(true);
            thread.start();
            isRunning = true;
        } else if (selector != null) {
            selector.wakeup();
        }
    }

    @Override
    public synchronized void unregisterSession(ReportExitRequest report) {
        // A registration that was never sent needs no removal, so a hung agent cannot make this set grow.
        if (sessions.remove(report) && !changedSessions.remove(report)) {
            changedSessions.add(report);
        }
        if (selector != null) {
            selector.wakeup();
        }
    }

    private void runConnections() {
        while (continueRunning()) {
            long delayMillis = 0;
            try {
                String refusal = runConnection();
                if (refusal != null) {
                    logProblem("it has " + refusal);
                    delayMillis = REFUSAL_DELAY_MILLIS;
                }
            } catch (IOException | UnsupportedOperationException e) {
                if (loggedProblem.isEmpty()) {
                    logProblem(e.toString());
                }
                delayMillis = RECONNECT_DELAY_MILLIS;
            }
            try {
                Thread.sleep(delayMillis);
            } catch (InterruptedException e) {
                LOG.debug("the delay before connecting to {} was interrupted", socket, e);
            }
        }
    }

    /** Prepares the state for a new connection. Returns false if the thread must end. */
    private synchronized boolean continueRunning() {
        selector = null;
        changedSessions.clear();
        changedSessions.addAll(sessions);
        isRunning = !sessions.isEmpty();
        return isRunning;
    }

    /** Returns the agent's refusal, or null once the last session has been unregistered. */
    private @Nullable String runConnection() throws IOException {
        try (SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
                Selector opened = Selector.open()) {
            channel.configureBlocking(false);
            channel.connect(UnixDomainSocketAddress.of(socket));
            SelectionKey key = channel.register(opened, 0);
            ByteBuffer input = ByteBuffer.allocate(AgentProtocol.MAX_LINE_BYTES);
            ByteBuffer output = encodeLine(AgentProtocol.formatHello(treeToken));
            while (output != null) {
                String refusal = readRefusal(channel, input);
                if (refusal != null) {
                    return refusal;
                }
                if (channel.write(output) == 0) {
                    key.interestOps(SelectionKey.OP_READ | (output.hasRemaining() ? SelectionKey.OP_WRITE : 0));
                    opened.select();
                    opened.selectedKeys().clear();
                }
                if (!output.hasRemaining()) {
                    output = takeNextLine(opened);
                }
            }
            return null;
        }
    }

    /** Returns an empty buffer if nothing has changed, and null if no session is left either. */
    private synchronized @Nullable ByteBuffer takeNextLine(Selector current) {
        selector = current;
        if (changedSessions.isEmpty()) {
            return sessions.isEmpty() ? null : ByteBuffer.allocate(0);
        }
        ReportExitRequest report = changedSessions.iterator().next();
        changedSessions.remove(report);
        return encodeLine(AgentProtocol.formatSession(
                sessions.contains(report) ? AgentProtocol.REGISTER : AgentProtocol.UNREGISTER, report));
    }

    /** Reads what has arrived. An agent sends at most an acceptance and a refusal, which {@code input} accumulates. */
    private @Nullable String readRefusal(SocketChannel channel, ByteBuffer input) throws IOException {
        int byteCount = channel.read(input);
        if (byteCount < 0 || !input.hasRemaining()) {
            throw new EOFException("the agent has closed the connection, or sent too much");
        }
        String text = StandardCharsets.UTF_8.decode(input.duplicate().flip()).toString();
        if (byteCount == 0 || !text.endsWith("\n")) {
            return null;
        }
        String refusal = text.lines()
                .filter(line -> line.startsWith(AgentProtocol.REFUSED_PREFIX))
                .findFirst()
                .orElse(null);
        if (refusal == null && !loggedProblem.isEmpty()) {
            loggedProblem = "";
            LOG.info("The agent at {} is in use again", socket);
        }
        return refusal == null
                ? null
                : "refused this process: " + refusal.substring(AgentProtocol.REFUSED_PREFIX.length());
    }

    private static ByteBuffer encodeLine(String line) {
        return StandardCharsets.UTF_8.encode(line + "\n");
    }

    private void logProblem(String problem) {
        if (!problem.equals(loggedProblem)) {
            loggedProblem = problem;
            LOG.warn(PROBLEM_FORMAT, socket, problem);
        }
    }
}
