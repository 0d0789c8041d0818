package io.viewstamp.cli.election;

import io.viewstamp.cli.command.ClientCommand;
import io.viewstamp.cli.command.CommandException;
import io.viewstamp.cli.command.Durations;
import io.viewstamp.cli.command.ExitCode;
import io.viewstamp.cli.process.GuardedProcess;
import io.viewstamp.cli.process.Signal;
import io.viewstamp.cli.process.TreeToken;
import io.viewstamp.client.ClientBuilder;
import io.viewstamp.client.Leadership;
import io.viewstamp.client.SessionEndedException;
import io.viewstamp.client.ViewstampClient;
import io.viewstamp.client.ViewstampException;
import io.viewstamp.protocol.Limits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "elect",
        header = "Run a command while leading an election.",
        customSynopsis = "viewstamp elect [OPTIONS] NAME -- COMMAND...",
        description = {
            "Waits for leadership, runs COMMAND with VIEWSTAMP_FENCING_TOKEN set, resigns when it ends and returns"
                    + " its exit code. SIGTERM, SIGINT, SIGHUP and SIGUSR1 are forwarded.",
            "If leadership is about to expire, COMMAND and its descendants get SIGTERM, then SIGKILL, and the exit"
                    + " code is 3."
        })
public final class ElectCommand extends ClientCommand {
    private static final List<Signal> FORWARDED_SIGNALS = List.of(Signal.TERM, Signal.INT, Signal.HUP, Signal.USR1);

    /** Both are fractions of the TTL before the leadership deadline, which has its own drift margin. */
    private static final double TERMINATE_MARGIN = 0.2;

    private static final double KILL_MARGIN = 0.05;
    private static final long POLL_INTERVAL_MILLIS = 20;

    @Parameters(index = "0", paramLabel = "NAME", description = "The election.")
    String election = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "COMMAND")
    List<String> command = List.of();

    @Option(
            names = "--ttl",
            paramLabel = "DURATION",
            description = "How long after this process fails a successor is elected. Default: 10s.")
    Duration ttl = Duration.ofSeconds(10);

    @Option(names = "--value", paramLabel = "TEXT", description = "What 'leader' prints. Default: HOSTNAME:PID.")
    @Nullable
    String value;

    private final CompletableFuture<Signal> signalBeforeStart = new CompletableFuture<>();

    /** Guarded by this, so that no signal is lost while the process starts. */
    private @Nullable GuardedProcess process;

    private TreeToken treeToken = TreeToken.NONE;

    @Override
    protected ClientBuilder createClientBuilder() {
        treeToken = TreeToken.create(getTerminal().environment());
        return super.createClientBuilder().sessionRegistrar(treeToken.getRegistrar());
    }

    @Override
    protected int run(ViewstampClient client) throws InterruptedException {
        Durations.checkRange("--ttl", ttl, Limits.MIN_SESSION_TTL_MILLIS, Limits.MAX_CANDIDATE_TTL_MILLIS);
        String leaderValue = value != null ? value : describeProcess();
        FORWARDED_SIGNALS.forEach(signal -> signal.setHandler(() -> forwardSignal(signal)));
        // Closing the client closes the session, which withdraws the candidacy.
        CompletableFuture<Leadership> campaign = client.getNamespace(getNamespaceName())
                .openSessionAsync(ttl)
                .thenCompose(session -> session.campaignAsync(election, leaderValue));
        try {
            CompletableFuture.anyOf(campaign, signalBeforeStart).join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof SessionEndedException
                    ? new CommandException(
                            ExitCode.UNAVAILABLE, "the session ended before election \"" + election + "\" was won")
                    : e;
        }
        return signalBeforeStart.isDone() ? signalBeforeStart.join().getExitCode() : runAsLeader(campaign.join());
    }

    private int runAsLeader(Leadership leadership) throws InterruptedException {
        // A grant can arrive just before a late renewal.
        while (isExpiring(leadership)) {
            if (!leadership.isLeader()) {
                throw createLossException("was not started");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        GuardedProcess started;
        synchronized (this) {
            if (signalBeforeStart.isDone()) {
                return signalBeforeStart.join().getExitCode();
            }
            started = GuardedProcess.start(
                    command, createEnvironment(leadership), treeToken, () -> getKillDeadlineNanos(leadership));
            process = started;
        }
        OptionalInt exitCode = OptionalInt.empty();
        try {
            while (exitCode.isEmpty() && !isExpiring(leadership) && !started.hasDeadlinePassed()) {
                started.setDeadline(getKillDeadlineNanos(leadership));
                exitCode = started.waitForExit(POLL_INTERVAL_MILLIS);
            }
        } finally {
            started.terminateTree(getKillDeadlineNanos(leadership));
        }
        if (exitCode.isEmpty()) {
            throw createLossException("was ended");
        }
        try {
            leadership.resign();
        } catch (ViewstampException e) {
            getTerminal().printDiagnostic("the grant ends with its TTL, as resigning failed: " + e.getMessage());
        }
        return exitCode.getAsInt();
    }

    private synchronized void forwardSignal(Signal signal) {
        if (process == null) {
            signalBeforeStart.complete(signal);
        } else {
            process.signalGroup(signal);
        }
    }

    private boolean isExpiring(Leadership leadership) {
        long remainingNanos = leadership.getDeadlineNanos() - System.nanoTime();
        return !leadership.isLeader() || remainingNanos <= (long) (TERMINATE_MARGIN * (double) ttl.toNanos());
    }

    private long getKillDeadlineNanos(Leadership leadership) {
        return leadership.getDeadlineNanos() - (long) (KILL_MARGIN * (double) ttl.toNanos());
    }

    private Map<String, String> createEnvironment(Leadership leadership) {
        Map<String, String> variables = listConnectionVariables();
        variables.put("VIEWSTAMP_FENCING_TOKEN", Long.toString(leadership.getToken()));
        variables.put("VIEWSTAMP_ELECTION", election);
        return variables;
    }

    private CommandException createLossException(String outcome) {
        return new CommandException(
                ExitCode.UNAVAILABLE,
                "leadership of election \"" + election + "\" could not be renewed; COMMAND " + outcome);
    }

    /** Reads the kernel's host name, because InetAddress.getLocalHost() can block on DNS. */
    private static String describeProcess() {
        Path hostNameFile = Path.of("/proc/sys/kernel/hostname");
        try {
            return Files.readString(hostNameFile).strip() + ":"
                    + ProcessHandle.current().pid();
        } catch (IOException e) {
            throw CommandException.ofFile("read", hostNameFile, e);
        }
    }
}
