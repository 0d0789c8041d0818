package io.viewstamp.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The syntax of node labels, which accepts those of Kubernetes. */
public final class Labels {
    private static final int MAX_COUNT = 16;
    private static final int MAX_PART_LENGTH = 128;
    private static final String PART = "[A-Za-z0-9._/-]{1," + MAX_PART_LENGTH + "}";
    private static final Pattern LABEL = Pattern.compile(PART + "=" + PART);

    private Labels() {}

    /** Returns the reason for which {@code labels} cannot be those of one node, if any. */
    public static Optional<String> findError(List<String> labels) {
        if (labels.size() > MAX_COUNT) {
            return Optional.of(labels.size() + " labels exceed the limit of " + MAX_COUNT);
        }
        Set<String> keys = new HashSet<>();
        for (String label : labels) {
            if (!LABEL.matcher(label).matches()) {
                String start = label.substring(0, Math.min(label.length(), MAX_PART_LENGTH));
                return Optional.of("label \"" + TextFormat.escapeBytes(ByteString.copyFromUtf8(start))
                        + "\" must be KEY=VALUE, each with 1 to " + MAX_PART_LENGTH
                        + " ASCII letters, digits, '.', '_', '/' or '-'");
            }
            String key = label.substring(0, label.indexOf('='));
            if (!keys.add(key)) {
                return Optional.of("the label key " + key + " occurs more than once");
            }
        }
        return Optional.empty();
    }
}
