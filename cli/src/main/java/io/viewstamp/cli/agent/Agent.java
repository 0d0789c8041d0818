package io.viewstamp.cli.agent;

import static io.viewstamp.cli.agent.Registration.CLOSED;

import io.viewstamp.cli.agent.Registration.Phase;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.agent.AgentProtocol;
import io.viewstamp.protocol.ReportExitRequest;
import io.viewstamp.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts registrations, and reports each process whose exit is proven. Every failure or limit leaves sessions to their TTL. */
public final class Agent implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Agent.class);
    private static final int MAX_CONNECTION_COUNT = 8192;
    private static final int MAX_SESSION_COUNT = 65_536;
    private static final int MAX_TOKEN_CHARS = 64;
    private static final int POLL_TIMEOUT_MILLIS = 1000;

    /** How long a closed connection waits for the rest of its proof. No session with a grant has a longer TTL. */
    private static final long PROOF_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** The listener and the FIFO precede the socket and the pidfd of each registration. */
    private static final int FIXED_DESCRIPTOR_COUNT = 2;

    private final SystemCalls system = new SystemCalls(FIXED_DESCRIPTOR_COUNT + 2 * MAX_CONNECTION_COUNT);
    private final PeerVerifier verifier;
    private final SocketFiles files;
    private final ExitReporter reporter;
    private final List<Registration> registrations = new ArrayList<>();
    private final LineBuffer tokens = new LineBuffer();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private int sessionCount;
    private boolean hasAcceptFailed;

    private Agent(Path socket, ViewstampClient client) throws IOException {
        verifier = new PeerVerifier();
        // Fails at once on a kernel before 5.3, and under a seccomp profile that forbids the call.
        system.close(system.openPidfd(Math.toIntExact(ProcessHandle.current().pid())));
        ExitReporter.loadReportCode();
        files = SocketFiles.create(system, socket);
        reporter = new ExitReporter(report -> client.getNamespace(report.getNamespace())
                .getRaw()
                .call(Request.newBuilder().setReportExit(report).build()));
    }

    /** Listens on {@code socket} until the JVM exits. */
    public static Agent start(Path socket, ViewstampClient client) {
        try {
            Agent agent = new Agent(socket, client);
            Thread.ofPlatform().name("viewstamp-agent").daemon().start(agent::runLoop);
            return agent;
        } catch (IOException e) {
            throw CommandException.ofFile("listen on", socket, e);
        }
    }

    /** Completes with the error that has ended the agent's thread. */
    public CompletableFuture<Throwable> whenFailed() {
        return failure;
    }

    /** Deletes the socket. Ends no session. */
    @Override
    public void close() {
        try {
            files.deleteUnlessReplaced();
        } catch (IOException e) {
            LOG.warn("Cannot delete {}: {}", files.path(), e.toString());
        }
    }

    private void runLoop() {
        try {
            while (true) {
                handleEvents();
                awaitSubprocesses();
                registrations.removeIf(this::finishRegistration);
                reporter.probeIfDue(registrations.stream().flatMap(registration -> registration.sessions.stream()));
            }
        } catch (Throwable e) {
            failure.complete(e);
        }
    }

    private void handleEvents() throws IOException {
        int[] descriptors = new int[FIXED_DESCRIPTOR_COUNT + 2 * registrations.size()];
        descriptors[0] = hasAcceptFailed || registrations.size() >= MAX_CONNECTION_COUNT ? CLOSED : files.listener();
        descriptors[1] = files.tokenPipe();
        for (int index = 0; index < registrations.size(); index++) {
            descriptors[FIXED_DESCRIPTOR_COUNT + 2 * index] = registrations.get(index).socket;
            descriptors[FIXED_DESCRIPTOR_COUNT + 2 * index + 1] = registrations.get(index).pidfd;
        }
        boolean[] isReady = system.poll(descriptors, POLL_TIMEOUT_MILLIS);
        for (int index = 0; index < registrations.size(); index++) {
            Registration registration = registrations.get(index);
            if (isReady[FIXED_DESCRIPTOR_COUNT + 2 * index + 1]) {
                onProcessExit(registration);
            }
            if (isReady[FIXED_DESCRIPTOR_COUNT + 2 * index]) {
                readSocket(registration);
            }
        }
        if (isReady[1]) {
            readTokens();
        }
        hasAcceptFailed = isReady[0] && !tryAccept();
    }

    /** After the exit of a supervisor in a container, the pidfd is replaced by that of the container's first process. */
    private void onProcessExit(Registration registration) {
        closePidfd(registration);
        if (registration.hasExited) {
            registration.awaitedToken = "";
        }
        registration.hasExited = true;
        registration.pidfd = registration.containerPidfd;
        registration.containerPidfd = CLOSED;
    }

    /** Makes each proof that is otherwise complete wait for a subprocess, if one is left. Siblings share one scan. */
    private void awaitSubprocesses() {
        Map<List<ProcessHandle>, Map<ProcessHandle, Long>> rssLimitsByAdopters = new HashMap<>();
        Map<ProcessHandle, Subprocesses> registered = new HashMap<>();
        for (Registration registration : registrations) {
            Subprocesses subprocesses = registration.subprocesses;
            if (subprocesses == null || !registration.isExitProven() || registration.sessions.isEmpty()) {
                continue;
            }
            if (registered.isEmpty()) {
                streamSubprocesses().forEach(other -> registered.put(other.getProcess(), other));
            }
            Map<ProcessHandle, Long> rssLimits = rssLimitsByAdopters.computeIfAbsent(
                    subprocesses.getAdopters(), ProcessFiles::readRssLimitsOfChildren);
            Optional<ProcessHandle> survivor = subprocesses.takeSurvivor(rssLimits, registered);
            while (survivor.isPresent() && !tryAwaitExit(registration, survivor.get())) {
                survivor = subprocesses.takeSurvivor(
                        ProcessFiles.readRssLimitsOfChildren(subprocesses.getAdopters()), registered);
            }
        }
    }

    /** Returns false if {@code subprocess} has exited already. */
    private boolean tryAwaitExit(Registration registration, ProcessHandle subprocess) {
        try {
            registration.pidfd = system.openPidfd(Math.toIntExact(subprocess.pid()));
            LOG.info("Process {} has exited; waiting for its subprocess {}", registration.pid, subprocess.pid());
        } catch (IOException e) {
            if (!subprocess.isAlive()) {
                return false;
            }
            LOG.warn("Left the sessions of process {} to their TTL, because {}", registration.pid, e.getMessage());
            releaseRegistration(registration);
        }
        return true;
    }

    private Stream<Subprocesses> streamSubprocesses() {
        return registrations.stream().flatMap(registration -> Stream.ofNullable(registration.subprocesses));
    }

    /** Accepts all pending connections, because each poll takes time for every existing one. */
    private boolean tryAccept() {
        try {
            while (registrations.size() < MAX_CONNECTION_COUNT) {
                int socket = system.accept(files.listener());
                if (socket < 0) {
                    break;
                }
                registrations.add(new Registration(socket));
            }
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot accept a connection: {}", e.getMessage());
            return false;
        }
    }

    private void readTokens() throws IOException {
        String text = system.readText(files.tokenPipe());
        for (String token : tokens.appendText(text == null ? "" : text)) {
            for (Registration registration : registrations) {
                if (registration.awaitedToken.equals(token)) {
                    registration.awaitedToken = "";
                }
            }
        }
    }

    private void readSocket(Registration registration) {
        String text;
        try {
            text = system.readText(registration.socket);
        } catch (IOException e) {
            // Without its sessions, the closed socket below is part of no proof.
            refuseRegistration(registration, String.valueOf(e.getMessage()));
            text = null;
        }
        if (text == null) {
            system.close(registration.socket);
            registration.socket = CLOSED;
            registration.closedNanos = System.nanoTime();
            return;
        }
        for (String line : registration.input.appendText(text)) {
            try {
                if (registration.phase != Phase.REFUSED) {
                    handleLine(registration, line);
                }
            } catch (IOException | IllegalArgumentException e) {
                refuseRegistration(registration, String.valueOf(e.getMessage()));
            }
        }
    }

    private void handleLine(Registration registration, String line) throws IOException {
        if (line.length() > AgentProtocol.MAX_LINE_BYTES) {
            throw new IOException("a line exceeds " + AgentProtocol.MAX_LINE_BYTES + " bytes");
        }
        List<String> words = List.of(line.split(" ", -1));
        if (registration.phase == Phase.AWAITING_HELLO) {
            handleHello(registration, words);
        } else if (words.getFirst().equals(AgentProtocol.REGISTER)) {
            if (sessionCount >= MAX_SESSION_COUNT) {
                throw new IOException("the agent has its limit of " + MAX_SESSION_COUNT + " sessions");
            }
            ReportExitRequest report = AgentProtocol.parseSession(words);
            sessionCount += registration.sessions.add(report) ? 1 : 0;
            reporter.probeIfNew(report);
            LOG.debug("Process {} has registered {}", registration.pid, ExitReporter.describeSession(report));
        } else if (words.getFirst().equals(AgentProtocol.UNREGISTER)) {
            sessionCount -= registration.sessions.remove(AgentProtocol.parseSession(words)) ? 1 : 0;
        } else {
            throw new IOException("a line after hello must begin with register or unregister");
        }
    }

    private void handleHello(Registration registration, List<String> words) throws IOException {
        if (words.size() < 5
                || words.size() > 6
                || !words.subList(0, 2).equals(List.of(AgentProtocol.HELLO, AgentProtocol.VERSION))) {
            throw new IOException("the first line must be: hello 1 BOOT_ID PID_NAMESPACE PID [TREE_TOKEN]");
        }
        if (words.size() == 6 && (words.get(5).isEmpty() || words.get(5).length() > MAX_TOKEN_CHARS)) {
            throw new IOException("TREE_TOKEN must have 1 to " + MAX_TOKEN_CHARS + " characters");
        }
        long clientPid = AgentProtocol.parseNumber("PID", words.get(4));
        registration.pid = system.getPeerPid(registration.socket);
        if (registration.pid == 0) {
            throw new IOException("the client is in a pid namespace that the agent cannot see");
        }
        registration.pidfd = system.openPidfd(registration.pid);
        verifier.verifyPeer(registration.pid, words.get(2), words.get(3), clientPid);
        if (words.size() == 6) {
            registration.awaitedToken = words.get(5);
            int containerPid = verifier.findContainerPid(registration.pid, words.get(3));
            registration.containerPidfd = containerPid == 0 ? CLOSED : system.openPidfd(containerPid);
        } else {
            registration.subprocesses = new Subprocesses(
                    system,
                    registration.pid,
                    verifier.listInitProcesses(registration.pid, words.get(3)),
                    streamSubprocesses());
        }
        registration.phase = Phase.ACCEPTED;
        system.writeLine(registration.socket, AgentProtocol.ACCEPTED);
    }

    /** The socket stays open, so that the client reads the reason before a write fails. */
    private void refuseRegistration(Registration registration, String reason) {
        LOG.warn("Refused process {}: {}", registration.pid, reason);
        registration.phase = Phase.REFUSED;
        releaseRegistration(registration);
        system.writeLine(registration.socket, AgentProtocol.REFUSED_PREFIX + reason);
    }

    /** Returns true if the registration has ended, with or without a report. */
    private boolean finishRegistration(Registration registration) {
        if (registration.isExitProven()) {
            reporter.reportExit(registration.pid, registration.sessions);
        } else if (registration.socket != CLOSED) {
            return false;
        } else if (!registration.sessions.isEmpty()) {
            if (System.nanoTime() - registration.closedNanos < PROOF_TIMEOUT_NANOS) {
                return false;
            }
            LOG.warn(
                    "Left the sessions of process {} to their TTL, because {}",
                    registration.pid,
                    registration.hasExited ? "a subprocess may still run" : "it has closed the socket and still runs");
        }
        releaseRegistration(registration);
        return true;
    }

    private void releaseRegistration(Registration registration) {
        sessionCount -= registration.sessions.size();
        registration.sessions.clear();
        system.close(registration.containerPidfd);
        registration.containerPidfd = CLOSED;
        closePidfd(registration);
    }

    private void closePidfd(Registration registration) {
        system.close(registration.pidfd);
        registration.pidfd = CLOSED;
    }
}
