package io.viewstamp.cli.agent;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads the attributes that a process inherits from /proc. Those of a process that has exited are empty. */
final class ProcessFiles {
    private static final String RSS_LIMIT_LABEL = "Max resident set";

    /** The width of the column of labels in /proc/PID/limits. */
    private static final int LABEL_CHARS = 26;

    private ProcessFiles() {}

    static String readCgroup(ProcessHandle process) {
        return readFile(process, "cgroup");
    }

    /** Returns the soft limit, which is 0 if it is unlimited or unreadable. */
    static long readRssLimit(ProcessHandle process) {
        String limits = readFile(process, "limits");
        int labelIndex = limits.indexOf(RSS_LIMIT_LABEL);
        int startIndex = labelIndex + LABEL_CHARS;
        return labelIndex < 0 || limits.startsWith("unlimited", startIndex)
                ? 0
                : Long.parseUnsignedLong(limits, startIndex, limits.indexOf(' ', startIndex), 10);
    }

    /**
     * Returns the limits of all orphans that {@code parents} have adopted, among those of other children. It lists them
     * twice, because one that exits during the first listing adds its own children.
     */
    static Map<ProcessHandle, Long> readRssLimitsOfChildren(List<ProcessHandle> parents) {
        Map<ProcessHandle, Long> limits = new HashMap<>();
        Set<String> listedPids = new HashSet<>(List.of(""));
        for (int listingIndex = 0; listingIndex < 2; listingIndex++) {
            for (ProcessHandle parent : parents) {
                // The kernel passes orphans to the first thread.
                for (String pid :
                        readFile(parent, "task/" + parent.pid() + "/children").split(" ", -1)) {
                    if (listedPids.add(pid)) {
                        ProcessHandle.of(Long.parseLong(pid))
                                .ifPresent(child -> limits.put(child, readRssLimit(child)));
                    }
                }
            }
        }
        return limits;
    }

    private static String readFile(ProcessHandle process, String name) {
        try (InputStream input = new FileInputStream("/proc/" + process.pid() + "/" + name)) {
            return new String(input.readAllBytes(), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            return "";
        }
    }
}
