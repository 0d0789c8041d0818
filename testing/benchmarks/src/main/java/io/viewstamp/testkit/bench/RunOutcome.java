package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.checker.CheckResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects why a run is incomplete, so that it still ends with a check and a report when the system collapses. */
final class RunOutcome {
    private static final Logger LOG = LoggerFactory.getLogger(RunOutcome.class);
    private static final int EXIT_VIOLATION = 1;
    private static final int EXIT_INCOMPLETE = 3;

    interface Step {
        void run() throws IOException, InterruptedException;
    }

    private final List<String> problems = new ArrayList<>();

    /** Returns false if {@code step} threw, which makes the run incomplete. */
    boolean runStep(Step step) throws InterruptedException {
        try {
            step.run();
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.error("the run cannot complete", e);
            addProblem(e.toString().lines().findFirst().orElseThrow());
            return false;
        }
    }

    void addProblem(String description) {
        problems.add(description);
    }

    /** Adds the last fields to {@code report}, and returns the exit code. */
    int finishReport(Report report, CheckResult verdict, List<String> nodeExits, PrintWriter errors) {
        nodeExits.forEach(errors::println);
        errors.println(verdict);
        errors.flush();
        report.addField("exited_node_count", nodeExits.size())
                .addVerdict(verdict)
                .addField("problems", problems)
                .addSummary(
                        "exited=%s violations=%s%s",
                        nodeExits.size(), verdict.violationCount(), problems.isEmpty() ? "" : " INCOMPLETE");
        if (!verdict.isValid() || !nodeExits.isEmpty()) {
            return EXIT_VIOLATION;
        }
        return problems.isEmpty() ? 0 : EXIT_INCOMPLETE;
    }
}
