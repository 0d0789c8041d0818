package io.viewstamp.simulator.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.viewstamp.storage.GroupStorage;
import io.viewstamp.storage.Storage;
import io.viewstamp.storage.StorageEnvironment;
import io.viewstamp.storage.StorageListener;
import io.viewstamp.storage.StorageOptions;
import io.viewstamp.storage.StoredGroup;
import io.viewstamp.storage.StoredGroup.Condition;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Issues seeded writes to a storage on a simulated disk, and keeps the expected state after each write. */
final class StorageWorkload implements StorageListener {
    private static final StorageOptions OPTIONS = new StorageOptions("a", false, 128, 1024, 2);

    /** Workloads from this seed on let each start inherit the previous run. */
    static final long FIRST_INHERITING_SEED = 1_000_000;

    private static final long TEMPORARY_GROUP_ID = 100;

    final SimulatedDisk disk;
    final List<Exception> failures = new ArrayList<>();

    private final SplittableRandom random;
    private final Queue<Runnable> walTasks = new ArrayDeque<>();
    private final Queue<Runnable> backgroundTasks = new ArrayDeque<>();
    private final Queue<Runnable> groupTasks = new ArrayDeque<>();
    private final Map<Long, GroupStorage> handles = new TreeMap<>();
    private final Map<Long, Group> groups = new TreeMap<>();
    private final Map<String, String> nodeRecords = new TreeMap<>();

    /** Indexed by write sequence. */
    private final List<State> states = new ArrayList<>();

    /** Parallel to {@link #states}: the condition of each group if the next start proves the disk current. */
    private final List<Map<Long, Condition>> conditionHistory = new ArrayList<>();

    private final Map<Long, Condition> conditions = new TreeMap<>();
    private final boolean isInheriting;
    private Storage storage;
    private int durableSequence;

    record Group(String metadata, long checkpointOpNumber, String checkpoint, List<String> entries, long commit) {}

    record State(Map<Long, Group> groups, Map<String, String> nodeRecords) {}

    record Reopened(State state, List<Condition> conditions) {}

    StorageWorkload(long seed, long diskSeed) {
        isInheriting = seed >= FIRST_INHERITING_SEED;
        random = new SplittableRandom(seed);
        disk = new SimulatedDisk(new SplittableRandom(diskSeed));
        recordState(0);
    }

    @Override
    public void onDurable(long writeSequence) {
        if (writeSequence <= durableSequence || !failures.isEmpty()) {
            throw new AssertionError("unexpected notification of writeSequence=" + writeSequence);
        }
        durableSequence = (int) writeSequence;
    }

    @Override
    public void onRewriteRequested(long groupId) {
        groupTasks.add(() -> {
            if (groups.containsKey(groupId)) {
                rewriteGroup(groupId, groups.get(groupId));
            }
        });
    }

    @Override
    public void onFailure(Exception cause) {
        failures.add(cause);
    }

    /** Returns the states from the last durable write on. */
    List<State> getAllowedStates() {
        return states.subList(durableSequence, states.size());
    }

    /** Starts the process that {@link #runSteps} drives, on an empty disk. */
    void start(Mount mount) throws IOException {
        storage = openStorage(mount).storage();
        if (isInheriting) {
            storage.enableInheritance();
        }
    }

    /** Returns what a start may find whose verdict on the disk is {@code verdict}. */
    List<Reopened> getAllowedResults(Condition verdict) {
        return IntStream.range(durableSequence, states.size())
                .mapToObj(index -> new Reopened(
                        states.get(index),
                        conditionHistory.get(index).values().stream()
                                .map(condition -> Collections.max(List.of(condition, verdict)))
                                .toList()))
                .toList();
    }

    /** Starts another process, which {@link #runSteps} drives from then on. Returns the state that it found. */
    Reopened restart(Mount mount) throws IOException {
        Storage.Opened opened = openStorage(mount);
        Reopened reopened = readState(opened);
        storage = opened.storage();
        List.of(walTasks, backgroundTasks, groupTasks, failures, states, conditionHistory)
                .forEach(Collection::clear);
        List.of(handles, groups, nodeRecords, conditions).forEach(Map::clear);
        groups.putAll(reopened.state().groups());
        nodeRecords.putAll(reopened.state().nodeRecords());
        for (StoredGroup group : opened.groups()) {
            handles.put(group.groupId(), storage.openGroup(group.groupId(), groupTasks::add));
            conditions.put(group.groupId(), group.condition());
        }
        durableSequence = 0;
        recordState(0);
        return reopened;
    }

    /** Starts another process and reads all its state. */
    Reopened reopen(Mount mount) throws IOException {
        return readState(openStorage(mount));
    }

    private static Reopened readState(Storage.Opened opened) throws IOException {
        Map<Long, Group> storedGroups = new TreeMap<>();
        for (StoredGroup group : opened.groups()) {
            byte[] checkpoint = StoredCheckpoints.readContent(opened.storage(), group);
            storedGroups.put(
                    group.groupId(),
                    new Group(
                            decode(group.metadata()),
                            group.checkpointOpNumber(),
                            decode(checkpoint),
                            group.entries().stream()
                                    .map(StorageWorkload::decode)
                                    .toList(),
                            group.commitNumber()));
        }
        Map<String, String> storedRecords = new TreeMap<>();
        opened.nodeRecords().forEach((key, value) -> storedRecords.put(key, decode(value)));
        return new Reopened(
                new State(storedGroups, storedRecords),
                opened.groups().stream().map(StoredGroup::condition).toList());
    }

    private Storage.Opened openStorage(Mount mount) throws IOException {
        return Storage.open(
                OPTIONS,
                new StorageEnvironment(mount, mount, walTasks::add, backgroundTasks::add, () -> 0, random),
                this);
    }

    void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            switch (random.nextInt(6)) {
                case 0 -> runTask(walTasks);
                case 1 -> runTask(backgroundTasks);
                case 2 -> runTask(groupTasks);
                case 3 -> writeNodeRecord();
                default -> writeGroup(random.nextLong(3));
            }
        }
    }

    /** Syncs everything, and then a last frame that changes nothing. */
    void finishWrites() {
        putNodeRecord("last", "");
        runAllTasks();
        putNodeRecord("last", "");
        runAllTasks();
    }

    /** Writes a checkpoint of a new group, which no record names. */
    void writeUnnamedCheckpoint(int sizeBytes) {
        storage.openGroup(TEMPORARY_GROUP_ID, groupTasks::add)
                .writeCheckpoint(
                        1,
                        output -> {
                            for (int index = 0; index < sizeBytes; index++) {
                                output.write(index);
                            }
                        },
                        () -> {});
        runAllTasks();
    }

    /** Adds a group whose log fills {@code segmentCount} segments. */
    void addLargeGroup(int segmentCount) {
        handles.put(TEMPORARY_GROUP_ID, storage.openGroup(TEMPORARY_GROUP_ID, groupTasks::add));
        String entry = "v".repeat(segmentCount * OPTIONS.segmentSizeBytes());
        rewriteGroup(TEMPORARY_GROUP_ID, new Group("", 0, "", List.of(entry), 0));
        finishWrites();
    }

    /** Fills several segments and then frees all but the last, so that some become spare. */
    void createSpareSegments() {
        addLargeGroup(5);
        rewriteGroup(TEMPORARY_GROUP_ID, new Group("", 0, "", List.of("v"), 0));
        finishWrites();
    }

    void runAllTasks() {
        while (!walTasks.isEmpty() || !backgroundTasks.isEmpty() || !groupTasks.isEmpty()) {
            List.of(walTasks, backgroundTasks, groupTasks).forEach(StorageWorkload::runTask);
        }
    }

    private static void runTask(Queue<Runnable> tasks) {
        if (!tasks.isEmpty()) {
            tasks.remove().run();
        }
    }

    private void writeNodeRecord() {
        String key = "key" + random.nextInt(4);
        putNodeRecord(key, random.nextInt(3) == 0 ? "" : createText(8));
    }

    void putNodeRecord(String key, String value) {
        nodeRecords.put(key, value);
        recordState(storage.putNodeRecord(key, value.getBytes(UTF_8)));
    }

    private void writeGroup(long groupId) {
        Group group = groups.get(groupId);
        int choice = random.nextInt(20);
        if (group == null || choice == 0) {
            handles.computeIfAbsent(groupId, _ -> storage.openGroup(groupId, groupTasks::add));
            rewriteGroup(groupId, new Group(createText(10), 0, "", List.of(), 0));
        } else if (choice == 1) {
            groups.remove(groupId);
            conditions.remove(groupId);
            recordState(handles.remove(groupId).delete());
        } else if (choice < 6) {
            long opNumber = group.checkpointOpNumber() + group.entries().size() + 1;
            String content = createText(300);
            handles.get(groupId)
                    .writeCheckpoint(
                            opNumber,
                            output -> output.write(content.getBytes(UTF_8)),
                            () -> rewriteGroup(groupId, new Group(createText(10), opNumber, content, List.of(), 1)));
        } else {
            appendEntries(groupId, group, random::nextBoolean);
        }
    }

    void appendMetadataToAllGroups() {
        new TreeMap<>(groups).forEach((groupId, group) -> appendEntries(groupId, group, () -> true));
    }

    private void appendEntries(long groupId, Group group, BooleanSupplier metadataChoice) {
        int keptCount = Math.max(0, group.entries().size() - random.nextInt(2));
        List<String> added = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            added.add(createText(random.nextInt(20) == 0 ? 2500 : 60));
        }
        List<String> entries = new ArrayList<>(group.entries().subList(0, keptCount));
        entries.addAll(added);
        boolean replacesMetadata = metadataChoice.getAsBoolean();
        String metadata = replacesMetadata ? createText(10) : group.metadata();
        long commit = group.commit() + 1;
        if (replacesMetadata) {
            conditions.put(groupId, Condition.CURRENT);
        }
        groups.put(groupId, new Group(metadata, group.checkpointOpNumber(), group.checkpoint(), entries, commit));
        recordState(handles.get(groupId)
                .append(
                        replacesMetadata ? metadata.getBytes(UTF_8) : null,
                        group.checkpointOpNumber() + keptCount + 1,
                        encode(added),
                        commit));
    }

    private void rewriteGroup(long groupId, Group group) {
        groups.put(groupId, group);
        conditions.put(groupId, Condition.CURRENT);
        byte[] metadata = group.metadata().getBytes(UTF_8);
        recordState(handles.get(groupId)
                .rewrite(metadata, group.checkpointOpNumber(), encode(group.entries()), group.commit()));
    }

    private void recordState(long writeSequence) {
        if (writeSequence != states.size()) {
            throw new AssertionError("writeSequence=" + writeSequence + ", expected " + states.size());
        }
        states.add(new State(new TreeMap<>(groups), new TreeMap<>(nodeRecords)));
        conditionHistory.add(new TreeMap<>(conditions));
    }

    private String createText(int maxRepeatCount) {
        return Integer.toString(random.nextInt(36), 36).repeat(random.nextInt(maxRepeatCount));
    }

    private static List<byte[]> encode(List<String> entries) {
        return entries.stream().map(entry -> entry.getBytes(UTF_8)).toList();
    }

    private static String decode(byte[] bytes) {
        return new String(bytes, UTF_8);
    }
}
