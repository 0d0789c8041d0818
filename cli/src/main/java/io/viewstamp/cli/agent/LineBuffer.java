package io.viewstamp.cli.agent;

import io.viewstamp.client.agent.AgentProtocol;
import java.util.ArrayList;
import java.util.List;

/** Splits arriving text into lines. It truncates a long line, which then has more than {@link AgentProtocol#MAX_LINE_BYTES}. */
final class LineBuffer {
    private final StringBuilder partialLine = new StringBuilder(0);

    /** Returns the lines that {@code text} completes. */
    List<String> appendText(String text) {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) == '\n') {
                lines.add(partialLine.toString());
                partialLine.setLength(0);
            } else if (partialLine.length() <= AgentProtocol.MAX_LINE_BYTES) {
                partialLine.append(text.charAt(index));
            }
        }
        return lines;
    }
}
