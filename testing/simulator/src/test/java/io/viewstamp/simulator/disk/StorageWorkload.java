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
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Issues seeded writes to a storage on a simulated disk, and keeps the expected state after each write. */
final class StorageWorkload implements StorageListener {
    private static final StorageOptions OPTIONS = new StorageOptions("a", false, 128, 1024, 2);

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

    private Storage storage;
    private int durableSequence;

    record Group(String metadata, long checkpointOpNumber, String checkpoint, List<String> entries, long commit) {}

    record State(Map<Long, Group> groups, Map<String, String> nodeRecords) {}

    record Reopened(State state, List<Condition> conditions) {}

    StorageWorkload(long seed, long diskSeed) {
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
    }

    /** Starts another process and reads all its state. */
    Reopened reopen(Mount mount) throws IOException {
        Storage.Opened opened = openStorage(mount);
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

    /** Fills several segments and then frees all but the last, so that some become spare. */
    void createSpareSegments() {
        handles.put(TEMPORARY_GROUP_ID, storage.openGroup(TEMPORARY_GROUP_ID, groupTasks::add));
        rewriteGroup(TEMPORARY_GROUP_ID, new Group("", 0, "", List.of("v".repeat(5 * OPTIONS.segmentSizeBytes())), 0));
        finishWrites();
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
            appendEntries(groupId, group);
        }
    }

    private void appendEntries(long groupId, Group group) {
        int keptCount = Math.max(0, group.entries().size() - random.nextInt(2));
        List<String> added = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            added.add(createText(random.nextInt(20) == 0 ? 2500 : 60));
        }
        List<String> entries = new ArrayList<>(group.entries().subList(0, keptCount));
        entries.addAll(added);
        boolean replacesMetadata = random.nextBoolean();
        String metadata = replacesMetadata ? createText(10) : group.metadata();
        long commit = group.commit() + 1;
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
        byte[] metadata = group.metadata().getBytes(UTF_8);
        recordState(handles.get(groupId)
                .rewrite(metadata, group.checkpointOpNumber(), encode(group.entries()), group.commit()));
    }

    private void recordState(long writeSequence) {
        if (writeSequence != states.size()) {
            throw new AssertionError("writeSequence=" + writeSequence + ", expected " + states.size());
        }
        states.add(new State(new TreeMap<>(groups), new TreeMap<>(nodeRecords)));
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
