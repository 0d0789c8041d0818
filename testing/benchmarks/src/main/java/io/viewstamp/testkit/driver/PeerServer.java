package io.viewstamp.testkit.driver;

import io.viewstamp.cli.process.Signal;
import io.viewstamp.testkit.cluster.ServerProcess;
import io.viewstamp.testkit.process.ChildProcesses;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One server process of a {@link PeerCluster}. */
final class PeerServer implements ServerProcess {
    final String endpoint;

    private final String name;
    private final ProcessBuilder builder;

    /** Null from a deliberate stop until the next launch. */
    private volatile @Nullable Process process;

    PeerServer(String name, String endpoint, ProcessBuilder builder) {
        this.name = name;
        this.endpoint = endpoint;
        this.builder = builder;
    }

    @Override
    public String getName() {
        return name;
    }

    /** An endpoint may begin with the index of its cluster. */
    @Override
    public String getDirectAddress() {
        return endpoint.substring(endpoint.indexOf('@') + 1);
    }

    @Override
    public long getPid() {
        return Objects.requireNonNull(process, name + " is not running").pid();
    }

    @Override
    public void launch() {
        process = ChildProcesses.start(builder);
    }

    @Override
    public void kill() {
        stopProcess(Process::destroyForcibly);
    }

    @Override
    public void terminate() {
        stopProcess(Process::destroy);
    }

    @Override
    public void pause() {
        Signal.STOP.sendToProcess(getPid());
    }

    @Override
    public void resume() {
        Signal.CONT.sendToProcess(getPid());
    }

    @Override
    public void deleteRuntimeDirectory() {
        // Neither ZooKeeper nor etcd has one.
    }

    Duration getCpuTime() {
        return Optional.ofNullable(process)
                .flatMap(running -> running.info().totalCpuDuration())
                .orElse(Duration.ZERO);
    }

    Optional<String> describeUnexpectedExit() {
        return Optional.ofNullable(process)
                .filter(started -> !started.isAlive())
                .map(exited -> name + " exited with code " + exited.exitValue() + "; see "
                        + builder.redirectOutput().file());
    }

    private void stopProcess(Consumer<Process> sendSignal) {
        Process running = process;
        process = null;
        if (running != null) {
            sendSignal.accept(running);
            running.onExit().join();
        }
    }
}
