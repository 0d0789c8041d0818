package io.viewstamp.testkit.bench;

import io.viewstamp.testkit.driver.Driver;
import io.viewstamp.testkit.load.LoadRun;
import io.viewstamp.testkit.stages.Stage;
import io.viewstamp.testkit.stages.StageAttribution;
import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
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
        if (attribution == null) {
            attribution = new StageAttribution(run, cluster.getServers(), logDirectory);
        }
        Map<Stage, Double> meanMillis = attribution.computeMeanMillis(selection);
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
        figures.addReport("slowest_stages_ms", stages)
                .addReport("node_pauses", describePauses(attribution.summarizeNodePauses(selection)))
                .addReport("generator_pauses", describePauses(attribution.summarizeGeneratorPauses(selection)));
        return summary.toString();
    }

    private static Report describePauses(DoubleSummaryStatistics pauses) {
        return new Report()
                .addField("count", pauses.getCount())
                .addDecimal("mean_ms", pauses.getAverage())
                .addDecimal("max_ms", Math.max(0, pauses.getMax()));
    }
}
