package io.viewstamp.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.util.Locale;
import java.util.Objects;

/** Builds a page. Markup comes only from templates, and every argument of a template is escaped. */
final class Html {
    private static final String STYLE = readStyle();
    private static final int REFRESH_INTERVAL_SECONDS = 10;

    private final StringBuilder markup = new StringBuilder();

    Html(String title) {
        append(
                "<!DOCTYPE html><html lang='en'><head><meta charset='utf-8'><meta http-equiv='refresh' content='{}'>"
                        + "<meta name='viewport' content='width=device-width,initial-scale=1'>"
                        + "<link rel='icon' href='data:,'><title>{}</title><style>",
                REFRESH_INTERVAL_SECONDS,
                title);
        markup.append(STYLE).append("</style></head><body>");
    }

    private static String readStyle() {
        try (InputStream input = Objects.requireNonNull(Html.class.getResourceAsStream("style.css"))) {
            return new String(input.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code rootLink} is the relative link to the cluster's page. */
    static String renderErrorPage(String title, String message, String rootLink) {
        return new Html(title)
                .append("<h1><a href='{}'>Viewstamp</a> / {}</h1><p>{}</p>", rootLink, title, message)
                .finishPage();
    }

    static String renderMessagePage(String title, String message) {
        return new Html(title).append("<h1>{}</h1><p>{}</p>", title, message).finishPage();
    }

    /** Replaces each {@code {}} in {@code template}, which must be a constant, by the next argument as text. */
    Html append(String template, Object... arguments) {
        int startIndex = 0;
        for (Object argument : arguments) {
            int placeholderIndex = template.indexOf("{}", startIndex);
            markup.append(template, startIndex, placeholderIndex);
            argument.toString().codePoints().forEach(this::appendEscaped);
            startIndex = placeholderIndex + 2;
        }
        markup.append(template, startIndex, template.length());
        return this;
    }

    /** Control and format characters are shown as codes, because they can hide or reorder the text around them. */
    private void appendEscaped(int codePoint) {
        if ("&<>\"'".indexOf(codePoint) >= 0) {
            markup.append("&#").append(codePoint).append(';');
        } else if (Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.FORMAT) {
            markup.append("\\u%04x".formatted(codePoint));
        } else {
            markup.appendCodePoint(codePoint);
        }
    }

    String finishPage() {
        return markup + "</body></html>";
    }

    /** The link is relative, so that the pages also work under a reverse proxy's prefix. */
    static String formatNamespaceLink(String namespace) {
        return "namespace?name=" + URLEncoder.encode(namespace, UTF_8);
    }

    static String formatShardSetLink(String namespace, String shardSet) {
        return formatNamespaceLink(namespace) + "&set=" + URLEncoder.encode(shardSet, UTF_8);
    }

    static String formatElectionsLink(String namespace, String afterElection) {
        return formatNamespaceLink(namespace) + "&after=" + URLEncoder.encode(afterElection, UTF_8);
    }

    static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        int exponent = (63 - Long.numberOfLeadingZeros(byteCount)) / 10;
        return String.format(
                Locale.ROOT, "%.1f %ciB", byteCount / Math.pow(1024, exponent), "KMGTPE".charAt(exponent - 1));
    }

    static String formatCount(long count, String noun) {
        return count + " " + noun + (count == 1 ? "" : "s");
    }
}
