package io.viewstamp.simulator.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.viewstamp.server.api.NodeOptions;
import io.viewstamp.server.runtime.Connection;
import io.viewstamp.server.runtime.ConnectionHandler;
import io.viewstamp.simulator.control.ScriptedCluster;
import io.viewstamp.simulator.runtime.Scheduler;
import io.viewstamp.simulator.runtime.SimulatedNetwork;
import io.viewstamp.simulator.runtime.SimulatedNodeRuntime;
import io.viewstamp.simulator.runtime.SimulatedProcess;
import io.viewstamp.simulator.runtime.TraceLoggerProvider;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * A simulated cluster of one or three nodes, and a connection that carries arbitrary frames to n1. The run fails if a
 * replica or a node fails, if an unchecked exception is logged, or if a frame is refused with anything but an
 * {@code IOException} or an {@link IllegalArgumentException}.
 */
final class FuzzedCluster implements ConnectionHandler {
    private static final int MAX_STEP_COUNT = 64;
    private static final String REFUSAL_MESSAGE = "Cannot handle a frame";

    private final ScriptedCluster cluster;
    private final SimulatedNodeRuntime sender;
    private Connection connection;

    private FuzzedCluster(ScriptedCluster cluster) {
        this.cluster = cluster;
        sender = new SimulatedNodeRuntime(
                new SimulatedProcess(cluster.scheduler, "n4", new SplittableRandom(1)), cluster.network, 1);
    }

    /** Repeats {@code step} until {@code input} is exhausted. */
    static void runSteps(FuzzInput input, Consumer<FuzzedCluster> step) {
        ByteArrayOutputStream trace = new ByteArrayOutputStream();
        Scheduler scheduler = new Scheduler(new PrintStream(trace, false, UTF_8));
        ScopedValue.where(TraceLoggerProvider.CURRENT_SCHEDULER, scheduler).run(() -> {
            FuzzedCluster fuzzed = new FuzzedCluster(
                    ScriptedCluster.startInitialized(scheduler, input.readBoolean() ? 3 : 1, 1, NodeOptions.DEFAULT));
            for (int count = 0; count < MAX_STEP_COUNT && input.hasRemaining(); count++) {
                step.accept(fuzzed);
            }
            fuzzed.cluster.runForMillis(1_500);
        });
        assertThat(trace.toString(UTF_8).lines().filter(line -> line.contains(REFUSAL_MESSAGE)))
                .allMatch(line -> line.contains("IllegalArgumentException")
                        || line.contains("InvalidProtocolBufferException")
                        || line.contains("java.io."));
    }

    boolean isConnected() {
        return connection != null;
    }

    void connect(byte[] firstFrame) {
        sender.getNetwork().connect(sender.getControlLoop(), SimulatedNetwork.getAddress("n1"), this);
        cluster.runForMillis(30);
        sendFrame(firstFrame);
    }

    void sendFrame(byte[] frame) {
        sender.getControlLoop().execute(() -> {
            if (connection != null) {
                connection.send(frame, 0, frame.length);
                connection.flush();
            }
        });
        cluster.runForMillis(30);
    }

    @Override
    public void onOpen(Connection opened) {
        connection = opened;
        opened.setMaxFrameBytes(Integer.MAX_VALUE);
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {}

    @Override
    public void onOversizedFrame(byte[] prefix, long frameBytes) {}

    @Override
    public void onClosed(CloseCause cause, String detail) {
        connection = null;
    }
}
