package io.viewstamp.cli.agent;

import io.viewstamp.cli.process.ProcessTree;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Recognizes the subprocesses that outlive a registered process, and may still work under its grants. They inherit a
 * marker that the agent sets: a soft RLIMIT_RSS, which Linux does not enforce. See journal/decisions/proof-of-exit.md.
 */
final class Subprocesses {
    /** A marker's lower bits hold the pid of the inherited marker, part of the start time, and the pid of its process. */
    private static final long MIN_MARKER = 1L << 62;

    private static final int PID_BITS = 22;
    private static final int PARENT_PID_SHIFT = 40;
    private static final long START_MILLIS_MASK = (1L << (PARENT_PID_SHIFT - PID_BITS)) - 1;

    private final ProcessHandle process;
    private final Instant startTime;
    private final String cgroup;

    /** The kernel passes each orphan to one of these: an ancestor, or the first process of the pid namespace. */
    private final List<ProcessHandle> adopters;

    /** A subprocess that registers too has a marker of its own. */
    private final Set<Long> markers = new HashSet<>();

    /** These may remain listed as zombies. */
    private final Set<ProcessHandle> awaitedProcesses = new HashSet<>();

    /** False if the agent may not set the limit of some process, such as another user's. */
    private boolean isMarked = true;

    /** Marks the process {@code pid} and its present descendants. {@code others} belong to the other registered processes. */
    Subprocesses(SystemCalls system, int pid, List<ProcessHandle> initProcesses, Stream<Subprocesses> others)
            throws IOException {
        process = ProcessHandle.of(pid).orElseThrow(() -> new IOException("the agent cannot read /proc/" + pid));
        startTime = getStartTime(process);
        cgroup = ProcessFiles.readCgroup(process);
        Stream<ProcessHandle> ancestors = Stream.iterate(
                        process.parent(), Optional::isPresent, ancestor -> ancestor.flatMap(ProcessHandle::parent))
                .map(Optional::orElseThrow);
        adopters = Stream.concat(ancestors, initProcesses.stream()).distinct().toList();
        awaitedProcesses.add(process);
        long inheritedLimit = ProcessFiles.readRssLimit(process);
        // A process keeps the marker of an earlier registration, also with an earlier agent.
        long marker = getPid(inheritedLimit) == pid
                ? inheritedLimit
                : MIN_MARKER
                        + (getPid(inheritedLimit) << PARENT_PID_SHIFT)
                        + ((startTime.toEpochMilli() & START_MILLIS_MASK) << PID_BITS)
                        + pid;
        if (inheritedLimit >= MIN_MARKER) {
            others.filter(other -> other.markers.contains(inheritedLimit)).forEach(other -> other.markers.add(marker));
        }
        markTree(system, process, inheritedLimit, marker);
    }

    ProcessHandle getProcess() {
        return process;
    }

    List<ProcessHandle> getAdopters() {
        return adopters;
    }

    /**
     * Returns a possible subprocess that no earlier call has returned. {@code rssLimits} has the children of the adopters
     * after the last exit, and {@code registered} all registered processes.
     */
    Optional<ProcessHandle> takeSurvivor(
            Map<ProcessHandle, Long> rssLimits, Map<ProcessHandle, Subprocesses> registered) {
        // This agent has not seen the parent of a daemon that had registered with an earlier one.
        Set<Long> markedPids = markers.stream().map(Subprocesses::getPid).collect(Collectors.toSet());
        rssLimits.values().stream()
                .filter(limit -> limit >= MIN_MARKER && markedPids.contains((limit - MIN_MARKER) >> PARENT_PID_SHIFT))
                .forEach(markers::add);
        Optional<ProcessHandle> survivor = rssLimits.keySet().stream()
                .filter(child -> !awaitedProcesses.contains(child))
                .filter(child ->
                        markers.contains(rssLimits.get(child)) || (!isMarked && mayBeDescendant(child, registered)))
                .findAny();
        survivor.ifPresent(awaitedProcesses::add);
        return survivor;
    }

    private boolean mayBeDescendant(ProcessHandle child, Map<ProcessHandle, Subprocesses> registered) {
        Subprocesses known = registered.get(child);
        return known != null
                ? known.adopters.contains(process)
                : !getStartTime(child).isBefore(startTime)
                        && ProcessFiles.readCgroup(child).equals(cgroup);
    }

    /**
     * A parent is marked before its children are listed, so a concurrent fork is either listed or inherits the marker. A child
     * keeps only a marker of its own: {@code formerLimit}, which it may have inherited from {@code root}, also marks other trees.
     */
    private void markTree(SystemCalls system, ProcessHandle root, long formerLimit, long marker) {
        markers.add(marker);
        isMarked &= system.setSoftRssLimit(Math.toIntExact(root.pid()), marker) || !root.isAlive();
        for (ProcessHandle child : ProcessTree.listChildren(root)) {
            long limit = ProcessFiles.readRssLimit(child);
            markTree(system, child, limit, limit >= MIN_MARKER && limit != formerLimit ? limit : marker);
        }
    }

    /** Returns the pid of the process for which the marker {@code limit} was created, or 0 if it is no marker. */
    private static long getPid(long limit) {
        return limit >= MIN_MARKER ? limit & ((1L << PID_BITS) - 1) : 0;
    }

    private static Instant getStartTime(ProcessHandle process) {
        return process.info().startInstant().orElse(Instant.EPOCH);
    }
}
