package io.viewstamp.management.detector;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.viewstamp.management.LoopSample;
import io.viewstamp.management.ManagerHost;
import io.viewstamp.management.wire.LoopLoad;
import io.viewstamp.timing.DecayingPeak;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds out why this node's replica loops are late. An overloaded process gets at least half of the CPU time that they used while they were
 * prompt, and its load would slow any other node too. A starved node gets less, so its primaries should move. The control loop
 * takes the samples, because a starved loop hardly runs. See journal/decisions/node-health.md.
 */
final class LoadMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
    private static final long LATE_NANOS = MILLISECONDS.toNanos(30);

    /** A node is starved at this deficit, and short of CPU time at half of it. A renewal has 1.13 s at a TTL of 2 s. */
    private static final long STARVED_DEFICIT_NANOS = MILLISECONDS.toNanos(160);

    /** One pause of the whole process causes at most this deficit, whatever its length. */
    private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(75);

    /** Outlasts the view changes, and the samples in which a starved loop happens to run. */
    private static final long STARVED_HOLD_NANOS = SECONDS.toNanos(1);

    /** A late process with a smaller share of a core is not late because of its load, and its deficit grows more slowly. */
    private static final double MIN_BUSY_CPU_SHARE = 0.25;

    private static final int SHARED_CORE_DIVISOR = 6;
    private static final double SATURATED_CPU_SHARE = 0.9;

    /** A loop that is this late needs as much CPU time as those of its peers, whatever it used before. */
    private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(150);

    private static final long SMOOTHING_NANOS = MILLISECONDS.toNanos(400);
    private static final long PROMPT_SMOOTHING_NANOS = SECONDS.toNanos(3);

    /** The usual share still follows a load that falls while the loop stays late. */
    private static final long LATE_SMOOTHING_NANOS = SECONDS.toNanos(30);

    private static final class LoopHistory {
        LoopSample lastSample;
        double cpuShare;

        LoopHistory(LoopSample firstSample) {
            lastSample = firstSample;
        }
    }

    private final ManagerHost host;
    private final int processorCount;
    private final List<LoopHistory> loops = new ArrayList<>();
    private final DecayingPeak delay = new DecayingPeak(MILLISECONDS.toNanos(500));
    private LoopLoad load = LoopLoad.getDefaultInstance();
    private long lastSampleNanos;
    private long starvedEndNanos;

    /** The time since the last sample for which the control loop was overdue. */
    private long pauseNanos;

    private long lastProcessCpuNanos;
    private double processCpuShare;
    private double lateFraction;
    private boolean hasBacklog;

    /** The sum over the loops, mostly from the samples in which they were prompt. */
    private double usualLoopShare;

    /** Grows while the loops are late and the whole process gets under half of their usual share. Otherwise it falls. */
    private long deficitNanos;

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
        if (deficitNanos >= STARVED_DEFICIT_NANOS
                && 2 * peerLoads.stream().filter(LoopLoad::getShortOfCpu).count() < peerLoads.size()) {
            starvedEndNanos = nowNanos + STARVED_HOLD_NANOS;
        }
        LoopLoad previous = load;
        load = describeLoad(nowNanos);
        return load.getStarved() != previous.getStarved() || (load.getShortOfCpu() && !previous.getShortOfCpu());
    }

    private void addSamples(List<LoopSample> samples, long elapsedNanos, long nowNanos) {
        long eventCount = 0;
        long delayNanos = 0;
        double loopShare = 0;
        for (int index = 0; index < loops.size(); index++) {
            LoopHistory loop = loops.get(index);
            LoopSample sample = samples.get(index);
            double share = (double) (sample.cpuNanos() - loop.lastSample.cpuNanos()) / (double) elapsedNanos;
            eventCount += sample.eventCount() - loop.lastSample.eventCount();
            delayNanos = Math.max(delayNanos, sample.delayNanos());
            loopShare += share;
            loop.cpuShare = smoothValue(loop.cpuShare, share, SMOOTHING_NANOS);
            loop.lastSample = sample;
        }
        long processCpuNanos = host.getProcessCpuNanos();
        double processShare =
                Math.max(loopShare, (double) (processCpuNanos - lastProcessCpuNanos) / (double) elapsedNanos);
        lastProcessCpuNanos = processCpuNanos;
        hasBacklog = delayNanos >= BACKLOG_NANOS;
        boolean isLate = Math.max(delayNanos, pauseNanos) >= LATE_NANOS;
        long changeNanos = isLate ? computeDeficitChangeNanos(processShare, elapsedNanos) : -elapsedNanos;
        deficitNanos = Math.clamp(deficitNanos + changeNanos, 0, 2 * STARVED_DEFICIT_NANOS);
        usualLoopShare = smoothValue(usualLoopShare, loopShare, isLate ? LATE_SMOOTHING_NANOS : PROMPT_SMOOTHING_NANOS);
        processCpuShare = smoothValue(processCpuShare, processShare, SMOOTHING_NANOS);
        lateFraction = smoothValue(lateFraction, delayNanos >= LATE_NANOS ? 1 : 0, SMOOTHING_NANOS);
        delay.addSample(delayNanos, nowNanos);
        double rate = (double) SECONDS.toNanos(eventCount) / (double) elapsedNanos;
        eventsPerSecond = smoothValue(eventsPerSecond, rate, SMOOTHING_NANOS);
    }

    /**
     * Below a quarter of the reference, the deficit grows by the elapsed time. The pauses show a shortage also on a node without
     * a load to compare with. That builds no backlog, so it may pause twice.
     */
    private long computeDeficitChangeNanos(double processShare, long elapsedNanos) {
        double scale = Math.max(MIN_BUSY_CPU_SHARE, getReferenceShare());
        double shareShortage = Math.min(1, 4 * (getShortageLimit() - processShare) / scale);
        double runningFraction = Math.max(1 - (double) pauseNanos / (double) elapsedNanos, processShare / scale);
        return (long) Math.max(
                shareShortage * (double) Math.min(elapsedNanos, MAX_PAUSE_NANOS + deficitNanos),
                (1 - 2 * runningFraction) * (double) Math.min(elapsedNanos, MAX_PAUSE_NANOS));
    }

    /** Where several nodes share a core, the share of each varies more. */
    private double getShortageLimit() {
        double referenceShare = getReferenceShare();
        return referenceShare < MIN_BUSY_CPU_SHARE ? referenceShare / SHARED_CORE_DIVISOR : referenceShare / 2;
    }

    /** The peers' share covers a node that was already starved when its load arrived. */
    private double getReferenceShare() {
        return hasBacklog ? Math.max(usualLoopShare, peerCpuShare * loops.size()) : usualLoopShare;
    }

    private LoopLoad describeLoad(long nowNanos) {
        boolean isStarved = nowNanos - starvedEndNanos < 0;
        boolean isShortOfCpu = 2 * deficitNanos >= STARVED_DEFICIT_NANOS;
        boolean isBusy =
                !isStarved && !isShortOfCpu && processCpuShare >= Math.max(MIN_BUSY_CPU_SHARE, getReferenceShare() / 2);
        DoubleSummaryStatistics loopShares =
                loops.stream().mapToDouble(loop -> loop.cpuShare).summaryStatistics();
        boolean hasNoSpareTime = 2 * lateFraction > 1
                || loopShares.getMax() >= SATURATED_CPU_SHARE
                || processCpuShare >= SATURATED_CPU_SHARE * processorCount;
        return LoopLoad.newBuilder()
                .setDelayMillis(Math.clamp(NANOSECONDS.toMillis(delay.getPeakNanos(nowNanos)), 0, Integer.MAX_VALUE))
                .setCpuPercent((int) (100 * loopShares.getAverage()))
                .setEventsPerSecond((long) eventsPerSecond)
                .setBusy(isBusy)
                .setSaturated(isBusy && hasNoSpareTime)
                .setShortOfCpu(isShortOfCpu)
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
