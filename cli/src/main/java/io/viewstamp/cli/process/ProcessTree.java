package io.viewstamp.cli.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lists processes through the kernel's lists of children. {@link ProcessHandle#children} instead reads every process of
 * the host, and starts again for as long as their number grows, so its result is late and can be obsolete.
 */
public final class ProcessTree {
    private ProcessTree() {}

    /** Returns {@code roots} and their descendants, parents first. It can miss a process whose parent or sibling exits meanwhile. */
    static List<ProcessHandle> listTrees(List<ProcessHandle> roots) {
        List<ProcessHandle> processes = new ArrayList<>(roots);
        for (int index = 0; index < processes.size(); index++) {
            processes.addAll(listChildren(processes.get(index)));
        }
        return processes;
    }

    /** Includes zombies. Orphans that this JVM has adopted are never missed, because they belong to its first thread. */
    public static List<ProcessHandle> listChildren(ProcessHandle parent) {
        List<ProcessHandle> children = new ArrayList<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + parent.pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                for (String pid : Files.readString(thread.resolve("children")).split(" ", -1)) {
                    if (!pid.isBlank()) {
                        ProcessHandle.of(Long.parseLong(pid)).ifPresent(children::add);
                    }
                }
            }
        } catch (IOException | UncheckedIOException e) {
            // A thread has exited and passed its children to another, or the kernel lacks CONFIG_PROC_CHILDREN.
            return parent.isAlive() ? parent.children().toList() : List.of();
        }
        // If the parent's pid has been reused, these are the children of another process.
        return parent.isAlive() ? children : List.of();
    }
}
