package io.viewstamp.testkit.workload;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Reads workloads. A file overrides fields of its {@code base}; the built-in ones are such files on the class path. */
public final class Workloads {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "forlane",
            "forlane-dense",
            "forlane-third",
            "forlane-small",
            "forlane-minimal",
            "fleet",
            "fleet-small",
            "capacity",
            "capacity-single",
            "failover-light",
            "overload");

    private static final List<String> SCALED_FIELDS = List.of(
            "namespace_count",
            "five_member_namespace_count",
            "idle_namespace_count",
            "key_count",
            "data_bytes",
            "worker_count",
            "session_count",
            "shard_count",
            "largest_shard_set_size",
            "router_count",
            "ops_per_second");

    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    private Workloads() {}

    /** Throws {@link IllegalArgumentException} for an unknown name or an invalid file. */
    public static Workload loadWorkload(String nameOrFile) {
        if (BUILT_IN_NAMES.contains(nameOrFile)) {
            return convert(readBuiltIn(nameOrFile));
        }
        Path file = Path.of(nameOrFile);
        if (!Files.isRegularFile(file)) {
            throw new IllegalArgumentException(
                    "workload=" + nameOrFile + " is neither a file nor one of " + BUILT_IN_NAMES);
        }
        try {
            if (!(MAPPER.readTree(file.toFile()) instanceof ObjectNode fields)) {
                throw new IllegalArgumentException(file + " must contain one JSON object");
            }
            fields.putIfAbsent("base", fields.textNode("forlane-small"));
            fields.putIfAbsent("name", fields.textNode(file.getFileName().toString()));
            return convert(mergeWithBase(fields));
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read workload " + file + ": " + e.getMessage(), e);
        }
    }

    /** Multiplies the counts, the data and the rate by {@code factor}, rounding up. The nodes stay the same. */
    public static Workload scaleWorkload(Workload workload, double factor) {
        Workload.checkRange("--scale", factor, 1e-4, 100);
        ObjectNode fields = MAPPER.valueToTree(workload);
        SCALED_FIELDS.forEach(field ->
                fields.put(field, (long) Math.ceil(fields.required(field).asDouble() * factor)));
        // A worker has at most one session in a namespace.
        fields.put(
                "session_count",
                Math.min(
                        fields.required("session_count").asLong(),
                        fields.required("worker_count").asLong()
                                * fields.required("namespace_count").asLong()));
        return convert(fields);
    }

    static Workload overrideField(Workload workload, String field, Object value) {
        ObjectNode fields = MAPPER.valueToTree(workload);
        fields.set(field, MAPPER.valueToTree(value));
        return convert(fields);
    }

    private static ObjectNode readBuiltIn(String name) {
        if (!BUILT_IN_NAMES.contains(name)) {
            throw new IllegalArgumentException("base=" + name + " is not one of " + BUILT_IN_NAMES);
        }
        try (InputStream input = Workloads.class.getResourceAsStream("/workloads/" + name + ".json")) {
            return mergeWithBase((ObjectNode) MAPPER.readTree(input));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectNode mergeWithBase(ObjectNode fields) {
        JsonNode version = fields.remove("format_version");
        if (version != null && version.asInt() != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "format_version=" + version + " is not supported; expected " + FORMAT_VERSION);
        }
        JsonNode base = fields.remove("base");
        return base == null ? fields : readBuiltIn(base.asText()).setAll(fields);
    }

    private static Workload convert(ObjectNode fields) {
        try {
            return MAPPER.treeToValue(fields, Workload.class);
        } catch (ValueInstantiationException e) {
            throw new IllegalArgumentException(
                    "invalid workload: "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("invalid workload: " + e.getOriginalMessage(), e);
        }
    }
}
