package io.viewstamp.simulator;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.viewstamp.simulator.cluster.FaultInjector.Fault;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "viewstamp-test simulate",
        description = "Runs whole clusters under seeded faults in simulated time. Exits with 1 if a seed fails.",
        sortOptions = false,
        showDefaultValues = true)
final class SimulateCommand implements Callable<Integer> {
    @Option(names = "--seed", paramLabel = "S", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--runs", paramLabel = "N", description = "The number of consecutive seeds.")
    private long runCount = 1;

    @Option(names = "--threads", paramLabel = "N", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", paramLabel = "N", description = "Start no more seeds after this many failures.")
    private int maxFailureCount = 10;

    @Option(
            names = "--focus",
            paramLabel = "FAULT",
            description = "Make half of the faults this one: ${COMPLETION-CANDIDATES}.")
    private @Nullable Fault focusedFault;

    @Option(
            names = "--phase",
            paramLabel = "PHASE",
            description = "Run this optional phase in every seed: ${COMPLETION-CANDIDATES}.")
    private @Nullable OptionalPhase forcedPhase;

    @Option(names = "--trace", description = "Print faults, replica transitions, log messages and client results.")
    private boolean trace;

    @Option(names = "--coverage", description = "Print how often each fault and protocol event occurred.")
    private boolean coverage;

    @Option(names = "--json", description = "Print one result object, which includes the coverage.")
    private boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean helpRequested;

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Override
    public Integer call() throws InterruptedException, ExecutionException, JsonProcessingException {
        requirePositive("--runs", runCount);
        requirePositive("--threads", threadCount);
        requirePositive("--max-failures", maxFailureCount);
        if (trace && runCount > 1) {
            throw new ParameterException(spec.commandLine(), "--trace needs a single seed, but --runs is " + runCount);
        }
        RunSummary summary = new RunSummary(firstSeed);
        AtomicLong nextRunIndex = new AtomicLong();
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            List<Future<?>> tasks = new ArrayList<>();
            for (int index = 0; index < Math.min(threadCount, runCount); index++) {
                tasks.add(threads.submit(() -> runSeeds(nextRunIndex, summary)));
            }
            for (Future<?> task : tasks) {
                task.get();
            }
        }
        PrintWriter output = spec.commandLine().getOut();
        output.println(json ? summary.formatJson() : summary.formatText(coverage));
        output.flush();
        return summary.getFailureCount() == 0 ? 0 : 1;
    }

    private void requirePositive(String option, long value) {
        if (value <= 0) {
            throw new ParameterException(spec.commandLine(), option + " must be positive, but is " + value);
        }
    }

    private void runSeeds(AtomicLong nextRunIndex, RunSummary summary) {
        for (long index = nextRunIndex.getAndIncrement();
                index < runCount && summary.getFailureCount() < maxFailureCount;
                index = nextRunIndex.getAndIncrement()) {
            Simulation.Result result = Simulation.runSeed(
                    firstSeed + index, focusedFault, forcedPhase, trace ? (json ? System.err : System.out) : null);
            summary.addResult(result);
            if (result.failure() != null) {
                printFailure(result, result.failure());
            }
        }
    }

    private synchronized void printFailure(Simulation.Result result, Throwable failure) {
        PrintWriter errors = spec.commandLine().getErr();
        errors.println("Seed " + result.seed() + " failed: " + failure);
        if (trace) {
            failure.printStackTrace(errors);
        }
        errors.println("Reproduce it on the same commit with: " + result.getReproductionCommand());
        errors.flush();
    }
}
