package io.viewstamp.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.viewstamp.testkit.checker.CheckResult;
import io.viewstamp.testkit.load.LatencyDistribution;
import io.viewstamp.testkit.load.LatencyTimeline;
import io.viewstamp.testkit.load.WindowStatistics;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The named figures of a run, printed as one JSON object or as a table. */
public final class Report {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    /** JSON has no infinity. This number is valid JSON, and parsers read it as infinity. */
    private static final BigDecimal INFINITY = new BigDecimal("1e999");

    private final ObjectNode fields = MAPPER.createObjectNode();
    private final List<String> summaryParts = new ArrayList<>();

    public Report addField(String name, Object value) {
        fields.set(name, MAPPER.valueToTree(value));
        return this;
    }

    /** Returns {@code name}, or for a repeated one the first unused of "name_2", "name_3" and so on. */
    String chooseUnusedName(String name) {
        String candidate = name;
        for (int number = 2; fields.has(candidate); number++) {
            candidate = name + "_" + number;
        }
        return candidate;
    }

    public Report addReport(String name, Report nested) {
        fields.set(name, nested.fields);
        return this;
    }

    /** Rounds to three decimals. NaN, which means no samples, becomes null. */
    public Report addDecimal(String name, double value) {
        if (Double.isNaN(value)) {
            fields.putNull(name);
        } else if (Double.isInfinite(value)) {
            fields.put(name, INFINITY);
        } else {
            fields.put(
                    name,
                    BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_UP).doubleValue());
        }
        return this;
    }

    public Report addVerdict(CheckResult verdict) {
        return addField("violation_count", verdict.violationCount())
                .addField("checked_operation_count", verdict.operationCount());
    }

    public Report addWindow(WindowStatistics window) {
        return addField("offered_ops_per_s", Math.round(window.getOfferedOpsPerSecond()))
                .addField("achieved_ops_per_s", Math.round(window.getAchievedOpsPerSecond()))
                .addField("failed_count", window.getFailedCount())
                .addField("errors", window.getErrorCounts())
                .addLatencies("read", window.getReads())
                .addLatencies("write", window.getWrites());
    }

    public Report addLatencies(String prefix, LatencyDistribution latencies) {
        return addField(prefix + "_count", latencies.getCount())
                .addDecimal(prefix + "_p50_ms", latencies.getPercentileMillis(50))
                .addDecimal(prefix + "_p99_ms", latencies.getPercentileMillis(99))
                .addDecimal(prefix + "_p999_ms", latencies.getPercentileMillis(99.9))
                .addDecimal(prefix + "_max_ms", latencies.getPercentileMillis(100));
    }

    /** Adds the p99 of each step, in one string. */
    Report addTimeline(String name, LatencyTimeline timeline) {
        return addField(
                name,
                timeline.steps().stream()
                        .map(step -> formatShort(step.getPercentileMillis(99)))
                        .collect(Collectors.joining(" ")));
    }

    /** Adds to the last field, "summary". Each {@code %s} is a value, of which a Double gets at most one decimal. */
    Report addSummary(String template, Object... values) {
        summaryParts.add(template.formatted(Arrays.stream(values)
                .map(value -> value instanceof Double number ? formatShort(number) : value)
                .toArray()));
        return this;
    }

    static String formatShort(double value) {
        if (!Double.isFinite(value)) {
            return Double.isNaN(value) ? "-" : "inf";
        }
        return BigDecimal.valueOf(value)
                .setScale(value < 100 ? 1 : 0, RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
    }

    public void print(PrintWriter output, boolean json) {
        if (!summaryParts.isEmpty()) {
            fields.put("summary", String.join(" | ", summaryParts));
        }
        if (json) {
            output.println(fields);
        } else {
            fields.properties()
                    .forEach(field -> output.printf("%-30s %s%n", field.getKey(), formatValue(field.getValue())));
        }
        output.flush();
    }

    private static String formatValue(JsonNode value) {
        if (value.isNumber() && Double.isInfinite(value.doubleValue())) {
            return "infinite";
        }
        return value.isTextual() ? value.asText() : value.toString();
    }
}
