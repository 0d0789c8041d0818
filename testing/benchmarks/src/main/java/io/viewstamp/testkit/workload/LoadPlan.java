package io.viewstamp.testkit.workload;

import io.viewstamp.testkit.workload.NamespacePlan.Candidacy;
import io.viewstamp.testkit.workload.NamespacePlan.User;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/** Assigns a workload's keys, rates, sessions, shards and watches to namespaces and workers. */
public final class LoadPlan {
    private static final int CANDIDATES_PER_SHARD = 3;
    /** Coprime with small thread counts, so that the initial leaders spread over all generator threads. */
    private static final int SHARD_STRIDE = 7;

    private static final int WORKERS_PER_EXTRA_NAMESPACE = 16;

    private final Workload workload;
    private final ValueCodec values;
    private final List<NamespacePlan> namespaces = new ArrayList<>();
    private final String busiestNamespace;
    private int electionCount;

    public LoadPlan(Workload workload, long seed, String namespacePrefix) {
        this.workload = workload;
        values = new ValueCodec(workload.valueBytes(), seed);
        addBaseNamespaces(new Random(seed), namespacePrefix);
        busiestNamespace = namespaces.getFirst().name();
        workload.extraNamespaces().forEach(this::addExtraNamespace);
        retainOwnPart();
        addIdleNamespaces(namespacePrefix);
    }

    public ValueCodec getValues() {
        return values;
    }

    /** Returns the namespace with the largest shard set, which the routers follow. It belongs to part 0. */
    public String getBusiestNamespace() {
        return busiestNamespace;
    }

    /** Returns the number of shards outside shard sets, in all parts. */
    public int getElectionCount() {
        return electionCount;
    }

    /** Returns this part's namespaces from the busiest down, followed by the extra and the idle ones. */
    public List<NamespacePlan> getNamespaces() {
        return List.copyOf(namespaces);
    }

    /**
     * Gives each namespace, from the busiest down, to the part with the lowest rate so far. A namespace is never split,
     * so that one clock orders its whole history.
     */
    private void retainOwnPart() {
        double[] partRates = new double[workload.partCount()];
        List<NamespacePlan> all = List.copyOf(namespaces);
        namespaces.clear();
        for (NamespacePlan namespace : all) {
            int part = IntStream.range(0, partRates.length)
                    .boxed()
                    .min(Comparator.comparingDouble(index -> partRates[index]))
                    .orElseThrow();
            partRates[part] += namespace.opsPerSecond();
            if (part == workload.partIndex()) {
                namespaces.add(namespace);
            }
        }
    }

    private void addBaseNamespaces(Random random, String prefix) {
        int count = workload.namespaceCount();
        int totalKeys =
                Math.max(count, workload.keyCount() > 0 ? workload.keyCount() : toKeyCount(workload.dataBytes()));
        boolean global = workload.globalKeyRanking();
        int[] keyCounts = new int[count];
        double[] weights = computeZipfWeights(count, 1, 0, workload.namespaceZipfExponent());
        if (global) {
            for (int i = 0; i < count; i++) {
                keyCounts[i] = Math.ceilDiv(totalKeys - i, count);
                weights[i] = Arrays.stream(computeZipfWeights(keyCounts[i], count, i, workload.keyZipfExponent()))
                        .sum();
            }
        } else {
            keyCounts = apportion(totalKeys, weights, 1, toKeyCount(workload.maxNamespaceBytes()));
        }
        int workerCount = workload.workerCount();
        int userTotal = workload.sessionCount() > 0 ? workload.sessionCount() : workerCount * count;
        int[] userCounts = apportion(userTotal, weights, 1, workerCount);
        int[] shardCounts = apportionShards(weights);
        boolean[] watching = chooseWatchingUsers(Arrays.stream(userCounts).sum(), random);

        double totalWeight = Arrays.stream(weights).sum();
        int userIndex = 0;
        for (int i = 0; i < count; i++) {
            List<User> users = new ArrayList<>();
            int watchCount = 0;
            int shardSetSize = i == 0 && workload.largestShardSetSize() > 0
                    ? workload.largestShardSetSize()
                    : (int) Math.rint(shardCounts[i] * workload.shardSetFraction());
            electionCount += shardCounts[i] - shardSetSize;
            for (List<Candidacy> candidacies : assignCandidacies(shardCounts[i] - shardSetSize, userCounts[i])) {
                int group = watching[userIndex] ? watchCount++ : -1;
                users.add(new User(userIndex++ % workerCount, workload.sessionCount() > 0, group, candidacies));
            }
            long fiveMemberCount = workload.fiveMemberNamespaceCount();
            boolean hasFiveMembers = (i + 1) * fiveMemberCount / count > i * fiveMemberCount / count;
            namespaces.add(new NamespacePlan(
                    prefix + String.format(Locale.ROOT, "%03d", i),
                    hasFiveMembers ? 5 : getUsualReplicaCount(),
                    keyCounts[i],
                    Math.max(1, watchCount),
                    global ? count : 1,
                    global ? i : 0,
                    workload.opsPerSecond() * weights[i] / totalWeight,
                    workload.writeFraction(),
                    shardCounts[i],
                    shardSetSize,
                    List.copyOf(users)));
        }
    }

    private int[] apportionShards(double[] weights) {
        if (workload.largestShardSetSize() == 0) {
            return apportion(workload.shardCount(), weights, 0, Integer.MAX_VALUE);
        }
        int firstCount = (int) Math.rint(workload.largestShardSetSize() / workload.shardSetFraction());
        int[] otherCounts = apportion(
                workload.shardCount() - firstCount, Arrays.copyOfRange(weights, 1, weights.length), 0, firstCount);
        return IntStream.concat(IntStream.of(firstCount), Arrays.stream(otherCounts))
                .toArray();
    }

    private int getUsualReplicaCount() {
        return workload.nodeCount() < 3 ? 1 : 3;
    }

    private void addIdleNamespaces(String prefix) {
        for (int i = workload.partIndex(); i < workload.idleNamespaceCount(); i += workload.partCount()) {
            namespaces.add(
                    new NamespacePlan(prefix + "idle-" + i, getUsualReplicaCount(), 1, 1, 1, 0, 0, 0, 0, 0, List.of()));
        }
    }

    /** User u belongs to worker {@code u % workerCount}; each worker watches as one of its users. */
    private boolean[] chooseWatchingUsers(int userTotal, Random random) {
        boolean[] watching = new boolean[userTotal];
        int workerCount = workload.workerCount();
        for (int worker = 0; workload.watches() && worker < Math.min(workerCount, userTotal); worker++) {
            watching[worker + workerCount * random.nextInt(Math.ceilDiv(userTotal - worker, workerCount))] = true;
        }
        return watching;
    }

    /** A shard's candidates are consecutive workers, which run in different generator processes. */
    private static List<List<Candidacy>> assignCandidacies(int shardCount, int userCount) {
        List<List<Candidacy>> candidacies = new ArrayList<>();
        for (int i = 0; i < userCount; i++) {
            candidacies.add(new ArrayList<>());
        }
        for (int shard = 0; shard < shardCount; shard++) {
            for (int i = 0; i < Math.min(CANDIDATES_PER_SHARD, userCount); i++) {
                candidacies.get((shard * SHARD_STRIDE + i) % userCount).add(new Candidacy("shard-" + shard, i == 0));
            }
        }
        return candidacies;
    }

    private void addExtraNamespace(Workload.ExtraNamespace extra) {
        List<User> users = new ArrayList<>();
        for (int worker = 0; worker < Math.min(WORKERS_PER_EXTRA_NAMESPACE, workload.workerCount()); worker++) {
            users.add(new User(worker, false, -1, List.of()));
        }
        double opsPerSecond = extra.readsPerSecond() + extra.writesPerSecond();
        namespaces.add(new NamespacePlan(
                extra.name(),
                extra.replicaCount(),
                toKeyCount(extra.dataBytes()),
                1,
                1,
                0,
                opsPerSecond,
                opsPerSecond == 0 ? 0 : extra.writesPerSecond() / opsPerSecond,
                0,
                0,
                List.copyOf(users)));
    }

    private int toKeyCount(long valueBytes) {
        return (int) Math.max(1, valueBytes / values.getMeanBytes());
    }

    /** Element i has the rank {@code i * rankStride + rankOffset + 1}. */
    public static double[] computeZipfWeights(int count, int rankStride, int rankOffset, double exponent) {
        double[] weights = new double[count];
        Arrays.setAll(weights, i -> Math.pow((double) i * rankStride + rankOffset + 1, -exponent));
        return weights;
    }

    /** Splits {@code total} by descending {@code weights}. What exceeds {@code max} goes to the later elements. */
    private static int[] apportion(int total, double[] weights, int min, int max) {
        int[] shares = new int[weights.length];
        double remainingWeight = Arrays.stream(weights).sum();
        long remaining = total;
        for (int i = 0; i < weights.length; i++) {
            long reserved = (long) min * (weights.length - 1 - i);
            long share = Math.min(Math.round(remaining * weights[i] / remainingWeight), remaining - reserved);
            shares[i] = Math.clamp(share, min, max);
            remaining -= shares[i];
            remainingWeight -= weights[i];
        }
        return shares;
    }
}
