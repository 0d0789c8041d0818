package io.viewstamp.testkit.cluster;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.protocol.HostAndPort;
import io.viewstamp.testkit.process.ChildProcesses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}. It keeps its name, addresses and directories across restarts. */
public final class LocalNode implements ServerProcess {
    private static final int LOG_TAIL_LINE_COUNT = 30;

    record Settings(
            String name,
            int index,
            String zone,
            String directAddress,
            String advertisedAddress,
            @Nullable String etcdAddress,
            @Nullable String httpAddress,
            Path dataDirectory,
            Path runtimeDirectory,
            Path logFile) {}

    private final Settings settings;
    private final ClusterOptions options;
    private final List<String> seeds;
    private final NodeDisk disk;
    private final List<String> unexpectedExits = new ArrayList<>();

    /** Null from a deliberate stop until the next start. */
    private @Nullable Process process;

    private boolean launched;
    private boolean paused;
    private boolean upgraded;
    private volatile String directAddress;
    private volatile String advertisedAddress;

    LocalNode(Settings settings, ClusterOptions options, List<String> seeds) {
        this.settings = settings;
        this.options = options;
        this.seeds = seeds;
        this.directAddress = settings.directAddress();
        this.advertisedAddress = settings.advertisedAddress();
        this.disk = new NodeDisk(this, settings.dataDirectory());
    }

    @Override
    public String getName() {
        return settings.name();
    }

    public String getZone() {
        return settings.zone();
    }

    /** Returns the advertised HOST:PORT, which is the proxy's in a proxied cluster. */
    public String getAddress() {
        return advertisedAddress;
    }

    /** Returns the HOST:PORT on which the node listens. */
    @Override
    public String getDirectAddress() {
        return directAddress;
    }

    /** Returns the HOST:PORT of the HTTP listener. */
    public String getHttpAddress() {
        if (settings.httpAddress() == null) {
            throw new IllegalStateException("the cluster was started without setHttpListener(true)");
        }
        return settings.httpAddress();
    }

    /** Returns the HOST:PORT of the etcd API. */
    public String getEtcdAddress() {
        if (settings.etcdAddress() == null) {
            throw new IllegalStateException("the cluster was started without setEtcdApi(true)");
        }
        return settings.etcdAddress();
    }

    /**
     * Moves a stopped node of an unproxied cluster to another loopback address. No seed list changes. The advertised
     * host may be a name that only the node processes resolve.
     */
    public void setAddresses(String newDirectAddress, String newAdvertisedAddress) {
        checkStopped();
        directAddress = newDirectAddress;
        advertisedAddress = newAdvertisedAddress;
    }

    /** Selects this build, or else that of {@link ClusterOptions#setEarlierBuild}, for a stopped node. */
    public synchronized void setUpgraded(boolean enabled) {
        checkStopped();
        upgraded = enabled;
    }

    public NodeDisk getDisk() {
        return disk;
    }

    /** Returns the file that collects the output of all runs. */
    public Path getLogFile() {
        return settings.logFile();
    }

    @Override
    public synchronized long getPid() {
        return getRunningProcess().pid();
    }

    /** Also true while paused. */
    public synchronized boolean isRunning() {
        return process != null && process.isAlive();
    }

    public synchronized boolean isPaused() {
        return paused && isRunning();
    }

    /** Returns the CPU time of the current run; zero if the node is stopped. */
    public synchronized Duration getCpuTime() {
        return Optional.ofNullable(process)
                .flatMap(running -> running.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    public long getResidentBytes() {
        return readProcessStatus(Path.of("/proc/" + getPid()), "VmRSS")
                .map(value -> 1024 * Long.parseLong(value.replace("kB", "").strip()))
                .orElse(0L);
    }

    /** Starts the process and waits until it accepts connections. Its replicas may still be recovering. */
    public void start() {
        launch();
        waitUntilListening();
    }

    @Override
    public synchronized void launch() {
        checkStopped();
        forgetProcess();
        ProcessBuilder builder = new ProcessBuilder(buildCommand())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment().keySet().removeIf(variable -> variable.startsWith("VIEWSTAMP_"));
        process = ChildProcesses.start(builder);
        launched = true;
    }

    public void waitUntilListening() {
        Polling.waitUntil("node " + getName() + " to listen on " + getAddress(), options.timeout, () -> {
            if (!isRunning()) {
                throw new IllegalStateException("node " + getName() + " exited during start-up:\n" + readLogTail());
            }
            return isListening(getDirectAddress())
                    && (!options.proxied || isListening(getAddress()))
                    && (!options.etcdApi || isListening(getEtcdAddress()));
        });
    }

    @Override
    public void kill() {
        stop(Signal.KILL);
    }

    @Override
    public void terminate() {
        stop(Signal.TERM);
    }

    /** Sends SIGSTOP and waits until the process has stopped. */
    @Override
    public synchronized void pause() {
        long pid = getPid();
        Signal.STOP.sendToProcess(pid);
        paused = true;
        Polling.waitUntil(
                "node " + getName() + " to pause",
                options.timeout,
                () -> readProcessStatus(Path.of("/proc/" + pid), "State")
                        .map(state -> state.startsWith("T"))
                        .orElse(true));
    }

    @Override
    public synchronized void resume() {
        Signal.CONT.sendToProcess(getPid());
        paused = false;
    }

    /** Kills the node if it runs, and starts it with both its directories intact. */
    public void restart() {
        kill();
        start();
    }

    /** Like {@link #restart()}, but the runtime directory is lost. Unsynced writes survive in the page cache. */
    public void reboot() {
        kill();
        deleteRuntimeDirectory();
        start();
    }

    @Override
    public void deleteRuntimeDirectory() {
        checkStopped();
        FileTrees.deleteTree(settings.runtimeDirectory());
    }

    /** Describes each exit that neither {@link #kill()} nor {@link #terminate()} caused. */
    public synchronized List<String> getUnexpectedExits() {
        if (!isRunning()) {
            forgetProcess();
        }
        return List.copyOf(unexpectedExits);
    }

    public String readLogTail() {
        List<String> lines = readLogLines();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }

    public List<String> readLogLines() {
        try {
            return new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String toString() {
        return getName();
    }

    void checkStopped() {
        if (isRunning()) {
            throw new IllegalStateException("node " + getName() + " must be stopped, but runs as pid " + getPid());
        }
    }

    private synchronized void stop(Signal signal) {
        if (isRunning()) {
            Process running = getRunningProcess();
            signal.sendToProcess(running.pid());
            if (paused && signal != Signal.KILL) {
                Signal.CONT.sendToProcess(running.pid());
            }
            running.onExit()
                    .completeOnTimeout(running, options.timeout.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
            if (running.isAlive()) {
                throw new IllegalStateException("node " + getName() + " still runs " + options.timeout + " after SIG"
                        + signal + ":\n" + readLogTail());
            }
            process = null;
        }
        forgetProcess();
    }

    /** Requires that no process is running. */
    private void forgetProcess() {
        if (process != null) {
            unexpectedExits.add(
                    "node " + getName() + " exited with code " + process.exitValue() + ":\n" + readLogTail());
        }
        process = null;
        paused = false;
    }

    private Process getRunningProcess() {
        if (process == null || !process.isAlive()) {
            throw new IllegalStateException("node " + getName() + " is not running");
        }
        return process;
    }

    private List<String> buildCommand() {
        List<String> command = new ArrayList<>();
        List<String> jvmOptions = new ArrayList<>(List.of(options.memoryOption));
        if (options.isolatable) {
            command.addAll(PacketFilter.buildOwnerPrefix(settings.index()));
        }
        if (!options.coresByNode.isEmpty()) {
            command.addAll(ChildProcesses.buildPinningPrefix(options.coresByNode.get(settings.index())));
        } else {
            // Otherwise every node sizes its collector and compiler thread pools for the whole machine.
            int processorCount = options.eventLoopCount + 1;
            jvmOptions.add("-XX:ActiveProcessorCount=" + processorCount);
            boolean hasWarmUp = options.warmedUp && !launched && settings.index() < options.nodeCount;
            if (!hasWarmUp
                    && options.nodeCount * processorCount > Runtime.getRuntime().availableProcessors()) {
                // Every JVM compiles the same code. Without spare cores, C2 starves the event loops for a minute.
                jvmOptions.add("-XX:TieredStopAtLevel=1");
            }
        }
        if (options.diskFaults) {
            jvmOptions.add(disk.prepareAgent());
        }
        jvmOptions.add("-XX:ErrorFile=" + getLogFile() + ".crash");
        options.jvmOptions.forEach(option -> jvmOptions.add(option.replace("{node}", getName())));
        List<String> arguments = new ArrayList<>(List.of(
                "server",
                "--name=" + getName(),
                "--listen=" + getDirectAddress(),
                "--advertise=" + getAddress(),
                "--seeds=" + String.join(",", seeds),
                "--zone=" + getZone(),
                "--data-directory=" + settings.dataDirectory(),
                "--runtime-directory=" + settings.runtimeDirectory(),
                "--event-loops=" + options.eventLoopCount));
        if (options.httpListener) {
            arguments.add("--http-listen=" + getHttpAddress());
        }
        if (options.etcdApi) {
            arguments.add("--etcd-listen=" + getEtcdAddress());
        }
        if (options.credentials != null) {
            arguments.addAll(options.credentials.listServerArguments(getName()));
        }
        options.serverArguments.forEach(argument -> arguments.add(argument.replace("{node}", getName())));
        command.addAll(
                options.earlierBuild == null || upgraded
                        ? ChildProcesses.buildViewstampCommand("server", jvmOptions, arguments)
                        : options.earlierBuild.buildCommand(jvmOptions, arguments));
        return command;
    }

    private static boolean isListening(String address) {
        HostAndPort target = HostAndPort.parse(address);
        try (Socket _ = new Socket(InetAddress.ofLiteral(target.host()), target.port())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    /** Returns a field of the status file in a process's /proc directory; empty if the process has ended. */
    private static Optional<String> readProcessStatus(Path processDirectory, String field) {
        try {
            return Files.readAllLines(processDirectory.resolve("status")).stream()
                    .filter(line -> line.startsWith(field + ":"))
                    .map(line -> line.substring(field.length() + 1).strip())
                    .findFirst();
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
