package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.LoopSample;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.LoopLoad;
import io.viewstamp.timing.DecayingPeak;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Finds out why this node's replica loops are late. An overloaded loop uses at least the CPU time that it used while it was
 * prompt, and its load would slow any other node too. A starved loop hardly runs, so its primaries should move. The control
 * loop takes the samples, because one iteration of a starved loop can take seconds. See journal/decisions/node-health.md.
 */
final class LoadMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long LATE_NANOS = MILLISECONDS.toNanos(30);

    /** A renewal needs up to seven iterations, and has 1.13 s at a TTL of 2 s. */
    private static final long STARVED_DELAY_NANOS = MILLISECONDS.toNanos(150);

    /** A pause of the whole process is one sample, whatever its length. */
    private static final int STARVED_SAMPLE_COUNT = 3;

    /** A loop that is late by less than this multiple of the median peer's delay would gain nothing from a view change. */
    private static final int STARVED_DELAY_RATIO = 3;

    /** Outlasts the view changes, and the samples in which a starved loop happens to run. */
    private static final long STARVED_HOLD_NANOS = SECONDS.toNanos(1);

    /** On a saturated machine, the collector and other threads often take over half of a loop's time for a few samples. */
    private static final double MAX_STARVED_CPU_SHARE = 0.1;

    /** Where nodes share cores, a tenth of a core is half of the usual share, so the limit is also this fraction of that. */
    private static final int STARVED_SHARE_DIVISOR = 6;

    /** A late loop with a smaller share of a core is not late because of its load. */
    private static final double MIN_BUSY_CPU_SHARE = 0.25;

    private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(400);
    private static final long PROMPT_SMOOTHING_NANOS = SECONDS.toNanos(3);

    private final class LoopHistory {
        final DecayingPeak delay = new DecayingPeak(MILLISECONDS.toNanos(500));
        LoopSample lastSample;
        double cpuShare;

        /** The moving average over the samples in which the loop was not late. */
        double promptCpuShare;

        /** Since the loop became late: its samples with too little CPU time, minus the others. */
        int starvedSampleCount;

        LoopHistory(LoopSample firstSample) {
            lastSample = firstSample;
        }

        void addSample(LoopSample sample, long elapsedNanos, long nowNanos) {
            double share = (double) (sample.cpuNanos() - lastSample.cpuNanos()) / (double) elapsedNanos;
            boolean isLate = sample.delayNanos() >= LATE_NANOS;
            int change = share < Math.min(MAX_STARVED_CPU_SHARE, getReferenceShare() / STARVED_SHARE_DIVISOR) ? 1 : -1;
            starvedSampleCount =
                    isLate ? Math.clamp((long) starvedSampleCount + change, 0, 2 * STARVED_SAMPLE_COUNT) : 0;
            cpuShare = smoothValue(cpuShare, share, SMOOTHING_NANOS);
            if (!isLate) {
                promptCpuShare = smoothValue(promptCpuShare, share, PROMPT_SMOOTHING_NANOS);
            }
            delay.addSample(sample.delayNanos(), nowNanos);
            lastSample = sample;
        }

        /** The peers' share covers a node that was already starved when its load arrived. */
        double getReferenceShare() {
            return Math.max(promptCpuShare, peerCpuShare);
        }

        boolean isBusy() {
            return starvedSampleCount < STARVED_SAMPLE_COUNT
                    && cpuShare >= Math.max(MIN_BUSY_CPU_SHARE, getReferenceShare() / 2);
        }

        boolean isStarved() {
            return starvedSampleCount >= STARVED_SAMPLE_COUNT
                    && lastSample.delayNanos() >= STARVED_DELAY_NANOS
                    && lastSample.delayNanos() / STARVED_DELAY_RATIO > peerDelayNanos;
        }
    }

    private final ManagerHost host;
    private final List<LoopHistory> loops = new ArrayList<>();
    private LoopLoad load = LoopLoad.getDefaultInstance();
    private long lastSampleNanos;
    private long starvedEndNanos;
    private double eventsPerSecond;

    // The medians of the peers.
    private double peerCpuShare;
    private long peerDelayNanos = Long.MAX_VALUE;

    LoadMonitor(ManagerHost host) {
        this.host = host;
    }

    void start(long nowNanos) {
        host.sampleLoops().forEach(sample -> loops.add(new LoopHistory(sample)));
        lastSampleNanos = nowNanos;
        starvedEndNanos = nowNanos;
    }

    LoopLoad getLoad() {
        return load;
    }

    /** Without any peer, this node is never starved. */
    private void setPeerLoads(List<LoopLoad> loads) {
        peerCpuShare = loads.isEmpty() ? 0 : computeMedian(loads, LoopLoad::getCpuPercent) / 100.0;
        peerDelayNanos =
                loads.isEmpty() ? Long.MAX_VALUE : MILLISECONDS.toNanos(computeMedian(loads, LoopLoad::getDelayMillis));
    }

    /**
     * Returns true if the peers should learn the load at once: the node has become starved, has ceased to be, or may be at the
     * next sample. The last case lets nodes that slow down together see that in time.
     */
    boolean takeSampleIfDue(long nowNanos, Supplier<List<LoopLoad>> peerLoads) {
        long elapsedNanos = nowNanos - lastSampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return false;
        }
        lastSampleNanos = nowNanos;
        setPeerLoads(peerLoads.get());
        boolean isAlmostStarved = false;
        List<LoopSample> samples = host.sampleLoops();
        long eventCount = 0;
        for (int index = 0; index < loops.size(); index++) {
            LoopHistory loop = loops.get(index);
            eventCount += samples.get(index).eventCount() - loop.lastSample.eventCount();
            loop.addSample(samples.get(index), elapsedNanos, nowNanos);
            isAlmostStarved |= loop.starvedSampleCount == STARVED_SAMPLE_COUNT - 1;
            starvedEndNanos = loop.isStarved() ? nowNanos + STARVED_HOLD_NANOS : starvedEndNanos;
        }
        double rate = (double) SECONDS.toNanos(eventCount) / (double) elapsedNanos;
        eventsPerSecond = smoothValue(eventsPerSecond, rate, SMOOTHING_NANOS);
        boolean wasStarved = load.getStarved();
        load = describeLoad(nowNanos);
        return load.getStarved() != wasStarved || isAlmostStarved;
    }

    private LoopLoad describeLoad(long nowNanos) {
        LoopHistory slowest = loops.stream()
                .max(Comparator.comparingLong(loop -> loop.delay.getPeakNanos(nowNanos)))
                .orElseThrow();
        boolean isStarved = nowNanos - starvedEndNanos < 0;
        double meanCpuShare =
                loops.stream().mapToDouble(loop -> loop.cpuShare).average().orElseThrow();
        return LoopLoad.newBuilder()
                .setDelayMillis(
                        Math.clamp(NANOSECONDS.toMillis(slowest.delay.getPeakNanos(nowNanos)), 0, Integer.MAX_VALUE))
                .setCpuPercent((int) (100 * meanCpuShare))
                .setEventsPerSecond((long) eventsPerSecond)
                .setBusy(!isStarved && slowest.isBusy())
                .setStarved(isStarved)
                .build();
    }

    private static double smoothValue(double average, double sample, long timeConstantNanos) {
        return average + (sample - average) * SAMPLE_INTERVAL_NANOS / (double) timeConstantNanos;
    }

    private static long computeMedian(List<LoopLoad> loads, ToIntFunction<LoopLoad> field) {
        return loads.stream()
                .mapToLong(peerLoad -> Integer.toUnsignedLong(field.applyAsInt(peerLoad)))
                .sorted()
                .toArray()[loads.size() / 2];
    }
}
