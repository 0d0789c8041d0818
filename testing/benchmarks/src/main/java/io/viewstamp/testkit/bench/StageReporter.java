package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.history.Operation;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.stages.Stage;
import io.viewstamp.testkit.stages.StageAttribution;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Adds the stages of the slowest operations to reports. Call it after the load has stopped. */
final class StageReporter {
    private final LoadRun run;
    private final Driver.Cluster cluster;
    private final Path logDirectory;
    private @Nullable StageAttribution attribution;

    StageReporter(LoadRun run, Driver.Cluster cluster, Path logDirectory) {
        this.run = run;
        this.cluster = cluster;
        this.logDirectory = logDirectory;
    }

    /** Adds fields to {@code figures}, and returns the stages with at least 5% of the time, for the summary. */
    String reportStages(StageAttribution.Selection selection, Report figures) {
        String summary = addStages("slowest_stages_ms", getAttribution().computeMeanMillis(selection), figures);
        figures.addReport("node_pauses", describePauses(getAttribution().summarizeNodePauses(selection)))
                .addReport("generator_pauses", describePauses(getAttribution().summarizeGeneratorPauses(selection)));
        return summary;
    }

    /** Like {@link #reportStages}, for {@code handoffs} within {@code selection}. */
    String reportHandoffStages(StageAttribution.Selection selection, List<Operation> handoffs, Report figures) {
        return addStages("slowest_handoff_stages_ms", getAttribution().computeMeanMillis(selection, handoffs), figures);
    }

    private StageAttribution getAttribution() {
        if (attribution == null) {
            attribution = new StageAttribution(run, cluster.getServers(), logDirectory);
        }
        return attribution;
    }

    private static String addStages(String field, Map<Stage, Double> meanMillis, Report figures) {
        double totalMillis = meanMillis.values().stream().reduce(0.0, Double::sum);
        Report stages = new Report();
        StringJoiner summary = new StringJoiner(" ", " [", "]");
        meanMillis.forEach((stage, millis) -> {
            String name = stage.name().toLowerCase(Locale.ROOT);
            stages.addDecimal(name, millis);
            if (millis >= totalMillis / 20) {
                summary.add(name + "=" + Report.formatShort(millis));
            }
        });
        figures.addReport(field, stages);
        return summary.toString();
    }

    private static Report describePauses(DoubleSummaryStatistics pauses) {
        return new Report()
                .addField("count", pauses.getCount())
                .addDecimal("mean_ms", pauses.getAverage())
                .addDecimal("max_ms", Math.max(0, pauses.getMax()));
    }
}
