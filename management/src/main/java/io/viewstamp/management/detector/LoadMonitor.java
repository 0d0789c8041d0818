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

/**
 * Finds out why this node's replica loops are late. An overloaded node gets at least half of the CPU time that it used while it was
 * prompt, and its load would slow any other node too. A starved node gets less, so its primaries should move. The control loop
 * takes the samples, because a starved loop hardly runs. See journal/decisions/node-health.md.
 */
final class LoadMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long LATE_NANOS = MILLISECONDS.toNanos(30);

    /** A loop is starved at this deficit, and short of CPU time at half of it. A renewal has 1.13 s at a TTL of 2 s. */
    private static final long STARVED_DEFICIT_NANOS = MILLISECONDS.toNanos(160);

    /** One pause of the whole process causes at most this deficit, whatever its length. */
    private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(75);

    /** Outlasts the view changes, and the samples in which a starved loop happens to run. */
    private static final long STARVED_HOLD_NANOS = SECONDS.toNanos(1);

    /** A late loop with a smaller share of a core is not late because of its load, and its deficit grows more slowly. */
    private static final double MIN_BUSY_CPU_SHARE = 0.25;

    private static final double SATURATED_CPU_SHARE = 0.9;

    /** A node may have this many times less load than its median peer. */
    private static final int PEER_SHARE_DIVISOR = 3;

    private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(400);
    private static final long PROMPT_SMOOTHING_NANOS = SECONDS.toNanos(3);

    /** The usual share still follows a load that falls while the loop stays late. */
    private static final long LATE_SMOOTHING_NANOS = SECONDS.toNanos(30);

    private final class LoopHistory {
        final DecayingPeak delay = new DecayingPeak(MILLISECONDS.toNanos(500));
        LoopSample lastSample;
        double cpuShare;
        double usualCpuShare;

        /** Includes this loop's part of what the collector, the compilers and other threads use beyond their usual share. */
        double creditedCpuShare;

        double lateFraction;

        /** Grows while the loop is late and gets under half of its usual share, below a quarter by the elapsed time. Otherwise it falls. */
        long deficitNanos;

        LoopHistory(LoopSample firstSample) {
            lastSample = firstSample;
        }

        void addSample(LoopSample sample, double creditShare, long elapsedNanos, long nowNanos) {
            double share = (double) (sample.cpuNanos() - lastSample.cpuNanos()) / (double) elapsedNanos;
            boolean isLate = Math.max(sample.delayNanos(), pauseNanos) >= LATE_NANOS;
            long changeNanos = isLate ? computeDeficitChangeNanos(share, creditShare, elapsedNanos) : -elapsedNanos;
            deficitNanos = Math.clamp(deficitNanos + changeNanos, 0, 2 * STARVED_DEFICIT_NANOS);
            cpuShare = smoothValue(cpuShare, share, SMOOTHING_NANOS);
            creditedCpuShare = smoothValue(creditedCpuShare, share + creditShare, SMOOTHING_NANOS);
            usualCpuShare = smoothValue(usualCpuShare, share, isLate ? LATE_SMOOTHING_NANOS : PROMPT_SMOOTHING_NANOS);
            lateFraction = smoothValue(lateFraction, isLate ? 1 : 0, SMOOTHING_NANOS);
            delay.addSample(sample.delayNanos(), nowNanos);
            lastSample = sample;
        }

        /** The pauses show a shortage also on a node without a load to compare with. It builds no backlog, so it may pause twice. */
        long computeDeficitChangeNanos(double share, double creditShare, long elapsedNanos) {
            double referenceShare = getReferenceShare();
            double missingShare = referenceShare / 2 - share - creditShare;
            double shareShortage = Math.min(1, 4 * missingShare / Math.max(MIN_BUSY_CPU_SHARE, referenceShare));
            double pauseShortage = 2 * ((double) pauseNanos / (double) elapsedNanos - creditShare) - 1;
            return (long) Math.max(
                    shareShortage * (double) Math.min(elapsedNanos, MAX_PAUSE_NANOS + deficitNanos),
                    pauseShortage * (double) Math.min(elapsedNanos, MAX_PAUSE_NANOS));
        }

        /** The peers' share covers a node that was already starved when its load arrived. */
        double getReferenceShare() {
            return Math.max(usualCpuShare, peerCpuShare / PEER_SHARE_DIVISOR);
        }

        boolean isShortOfCpu() {
            return 2 * deficitNanos >= STARVED_DEFICIT_NANOS;
        }

        boolean isBusy() {
            return !isShortOfCpu() && creditedCpuShare >= Math.max(MIN_BUSY_CPU_SHARE, getReferenceShare() / 2);
        }

        boolean isSaturated() {
            return cpuShare >= SATURATED_CPU_SHARE || (isBusy() && 2 * lateFraction > 1);
        }
    }

    private final ManagerHost host;
    private final int processorCount;
    private final List<LoopHistory> loops = new ArrayList<>();
    private LoopLoad load = LoopLoad.getDefaultInstance();
    private long lastSampleNanos;
    private long starvedEndNanos;

    /** The time since the last sample for which the control loop was overdue. */
    private long pauseNanos;

    private long lastProcessCpuNanos;
    private double processCpuShare;
    private double usualBackgroundShare;
    private double eventsPerSecond;

    /** The median of the peers. */
    private double peerCpuShare;

    LoadMonitor(ManagerHost host) {
        this.host = host;
        processorCount = host.getProcessorCount();
    }

    void start(long nowNanos) {
        host.sampleLoops().forEach(sample -> loops.add(new LoopHistory(sample)));
        lastProcessCpuNanos = host.getProcessCpuNanos();
        lastSampleNanos = nowNanos;
        starvedEndNanos = nowNanos;
    }

    LoopLoad getLoad() {
        return load;
    }

    void addPause(long durationNanos) {
        pauseNanos += durationNanos;
    }

    /**
     * Returns true if the peers should learn the load at once: the node has become starved, has ceased to be, or has become short
     * of CPU time. The last case lets nodes that slow down together see that in time.
     */
    boolean takeSampleIfDue(long nowNanos, Supplier<List<LoopLoad>> peerLoadSource) {
        long elapsedNanos = nowNanos - lastSampleNanos;
        if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
            return false;
        }
        lastSampleNanos = nowNanos;
        List<LoopLoad> peerLoads = peerLoadSource.get();
        peerCpuShare = computeMedianCpuShare(peerLoads);
        addSamples(host.sampleLoops(), elapsedNanos, nowNanos);
        pauseNanos = 0;
        // A view change gains nothing unless most peers have enough CPU time.
        if (loops.stream().anyMatch(loop -> loop.deficitNanos >= STARVED_DEFICIT_NANOS)
                && 2 * peerLoads.stream().filter(LoopLoad::getShortOfCpu).count() < peerLoads.size()) {
            starvedEndNanos = nowNanos + STARVED_HOLD_NANOS;
        }
        LoopLoad previous = load;
        load = describeLoad(nowNanos);
        return load.getStarved() != previous.getStarved() || (load.getShortOfCpu() && !previous.getShortOfCpu());
    }

    private void addSamples(List<LoopSample> samples, long elapsedNanos, long nowNanos) {
        long eventCount = 0;
        long loopCpuNanos = 0;
        for (int index = 0; index < loops.size(); index++) {
            eventCount += samples.get(index).eventCount()
                    - loops.get(index).lastSample.eventCount();
            loopCpuNanos +=
                    samples.get(index).cpuNanos() - loops.get(index).lastSample.cpuNanos();
        }
        long processCpuNanos = host.getProcessCpuNanos();
        double processShare = (double) (processCpuNanos - lastProcessCpuNanos) / (double) elapsedNanos;
        lastProcessCpuNanos = processCpuNanos;
        double backgroundShare = Math.max(0, processShare - (double) loopCpuNanos / (double) elapsedNanos);
        double creditShare = Math.max(0, backgroundShare - usualBackgroundShare) / loops.size();
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).addSample(samples.get(index), creditShare, elapsedNanos, nowNanos);
        }
        boolean isAnyLate = samples.stream().anyMatch(sample -> sample.delayNanos() >= LATE_NANOS);
        // Late samples are omitted, or the credit for a lasting increase would end.
        if (!isAnyLate) {
            usualBackgroundShare = smoothValue(usualBackgroundShare, backgroundShare, PROMPT_SMOOTHING_NANOS);
        }
        processCpuShare = smoothValue(processCpuShare, processShare, SMOOTHING_NANOS);
        double rate = (double) SECONDS.toNanos(eventCount) / (double) elapsedNanos;
        eventsPerSecond = smoothValue(eventsPerSecond, rate, SMOOTHING_NANOS);
    }

    private LoopLoad describeLoad(long nowNanos) {
        LoopHistory slowest = loops.stream()
                .max(Comparator.comparingLong(loop -> loop.delay.getPeakNanos(nowNanos)))
                .orElseThrow();
        boolean isStarved = nowNanos - starvedEndNanos < 0;
        boolean isSaturated = processCpuShare >= SATURATED_CPU_SHARE * processorCount
                || loops.stream().anyMatch(LoopHistory::isSaturated);
        double meanCpuShare =
                loops.stream().mapToDouble(loop -> loop.cpuShare).average().orElseThrow();
        return LoopLoad.newBuilder()
                .setDelayMillis(
                        Math.clamp(NANOSECONDS.toMillis(slowest.delay.getPeakNanos(nowNanos)), 0, Integer.MAX_VALUE))
                .setCpuPercent((int) (100 * meanCpuShare))
                .setEventsPerSecond((long) eventsPerSecond)
                .setBusy(!isStarved && slowest.isBusy())
                .setSaturated(!isStarved && isSaturated)
                .setShortOfCpu(loops.stream().anyMatch(LoopHistory::isShortOfCpu))
                .setStarved(isStarved)
                .build();
    }

    private static double smoothValue(double average, double sample, long timeConstantNanos) {
        return average + (sample - average) * SAMPLE_INTERVAL_NANOS / (double) timeConstantNanos;
    }

    private static double computeMedianCpuShare(List<LoopLoad> loads) {
        int[] percents =
                loads.stream().mapToInt(LoopLoad::getCpuPercent).sorted().toArray();
        return percents.length == 0 ? 0 : percents[percents.length / 2] / 100.0;
    }
}
