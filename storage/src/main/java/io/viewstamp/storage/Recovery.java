package io.viewstamp.storage;

import io.viewstamp.storage.FrameIndex.Frame;
import io.viewstamp.storage.StoredGroup.Condition;
import io.viewstamp.storage.WatermarkStore.Watermark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a data directory and judges it. The watermark and all that a replay of the previous run can need stay
 * unchanged until the new run, which records the verdict, is durable. A crash in between therefore leads to the same
 * verdict again.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    /** Each start adds a run and a segment, and an idle node reclaims neither. At this count, a start copies the logs. */
    private static final int MAX_INHERITED_RUN_COUNT = 8;

    private final StorageOptions options;
    private final DataDirectory directory;
    private final Executor executor;
    private final List<String> fileNames;
    private final SortedMap<Long, ReplayedGroup> replayedGroups = new TreeMap<>();
    private final List<WalRecord.Rewrite> groups = new ArrayList<>();
    private final SortedMap<String, byte[]> nodeRecords = new TreeMap<>();
    private final Map<Long, CheckpointFile> checkpoints = new TreeMap<>();
    private final Set<String> obsoleteFiles = new TreeSet<>();
    private final Set<String> usedSegments = new TreeSet<>();
    private final CheckpointReferences checkpointReferences = new CheckpointReferences();
    private long nextRunNumber;
    private int formatVersion = Manifest.INITIAL_VERSION;
    private Condition verdict = Condition.CORRUPT;

    /** The frames that are proven to be durable, and the replayed records that end after them. */
    private final InheritedSegments syncedSegments = new InheritedSegments();

    private final List<WalRecord> unsyncedRecords = new ArrayList<>();
    private boolean inheritsRuns;

    /** The end of the previous run, if all its frames are intact. */
    private @Nullable Watermark endPosition;

    private final Set<Long> previouslyCurrentGroupIds = new TreeSet<>();

    private Recovery(StorageOptions options, DataDirectory directory, Executor executor) throws IOException {
        this.executor = executor;
        this.options = options;
        this.directory = directory;
        fileNames = directory.listFiles();
    }

    static Recovery recoverDirectory(
            StorageOptions options,
            StorageEnvironment environment,
            @Nullable Watermark confirmedPosition,
            LongPredicate isCoveredByWatermark)
            throws IOException {
        // A killed process may have renamed the manifest without syncing it; nothing may be deleted on that basis.
        environment.directory().sync();
        Recovery recovery = new Recovery(options, environment.directory(), environment.openingExecutor());
        recovery.recover(environment.watermarkStore(), confirmedPosition, isCoveredByWatermark);
        return recovery;
    }

    /** Completes a start that was interrupted after it had replaced the manifest. */
    private static @Nullable Watermark readWatermark(
            WatermarkStore store, @Nullable Manifest manifest, @Nullable Watermark confirmedPosition)
            throws IOException {
        Watermark prepared = store.readPrepared();
        if (prepared != null
                && manifest != null
                && prepared.runId() == manifest.run().id()) {
            store.activatePrepared();
        }
        Watermark stored = store.read();
        return confirmedPosition == null || (stored != null && stored.runNumber() > confirmedPosition.runNumber())
                ? stored
                : confirmedPosition;
    }

    static void checkNodeName(DataDirectory directory, @Nullable Manifest manifest, String nodeName)
            throws StorageRefusedException {
        if (manifest != null && !manifest.nodeName().equals(nodeName)) {
            throw new StorageRefusedException(
                    directory + " belongs to node " + manifest.nodeName() + ", not to node " + nodeName);
        }
    }

    private void recover(
            WatermarkStore store, @Nullable Watermark confirmedPosition, LongPredicate isCoveredByWatermark)
            throws IOException {
        Manifest manifest = fileNames.contains(Manifest.FILE_NAME) ? Manifest.readFrom(directory) : null;
        checkNodeName(directory, manifest, options.nodeName());
        Watermark watermark = readWatermark(store, manifest, confirmedPosition);
        nextRunNumber = 1
                + Math.max(
                        manifest == null ? 0 : manifest.run().number(), watermark == null ? 0 : watermark.runNumber());
        for (String name : fileNames) {
            if (SegmentPool.isSegmentName(name) || CheckpointFile.isCheckpointName(name)) {
                obsoleteFiles.add(name);
            }
        }
        if (manifest != null) {
            formatVersion = manifest.version();
            boolean areInheritedRunsIntact = true;
            for (WalRun run : manifest.inheritedRuns()) {
                areInheritedRunsIntact &= replayInheritedRun(run);
            }
            Condition lastVerdict = replayLastRun(manifest.run(), watermark);
            verdict = areInheritedRunsIntact ? lastVerdict : Condition.CORRUPT;
            endPosition = areInheritedRunsIntact ? endPosition : null;
        }
        if (verdict == Condition.CORRUPT && !isUnused()) {
            LOG.error(
                    "The write-ahead log in {} is damaged; its files are kept in the damaged subdirectory", directory);
            for (String name : fileNames) {
                if (obsoleteFiles.contains(name) || name.equals(Manifest.FILE_NAME)) {
                    directory.preserveDamaged(name);
                }
            }
        } else if (verdict == Condition.STALE) {
            LOG.error("{} is older than {}, which this node has already synced", directory, watermark);
        }
        Set<Long> currentGroupIds = new TreeSet<>();
        replayedGroups.forEach((groupId, group) -> {
            if (group.isCurrent()) {
                currentGroupIds.add(groupId);
            }
            group.applyVerdict(isStale() && !isCoveredByWatermark.test(groupId) ? Condition.UNVERIFIED : verdict);
        });
        verifyCheckpoints();
        for (ReplayedGroup group : replayedGroups.values()) {
            WalRecord.Rewrite rewrite = group.createRewrite();
            if (rewrite != null) {
                groups.add(rewrite);
                if (currentGroupIds.contains(rewrite.groupId()) && rewrite.condition() == Condition.UNVERIFIED) {
                    previouslyCurrentGroupIds.add(rewrite.groupId());
                }
            }
        }
        deleteOtherRuns(manifest);
        if (verdict != Condition.CORRUPT) {
            deleteUnreferencedFiles();
        }
        // A run that inherits its groups records one verdict for all of them.
        inheritsRuns = manifest != null
                && shouldInheritRuns(manifest)
                && (!isStale() || replayedGroups.keySet().stream().allMatch(isCoveredByWatermark::test));
        if (inheritsRuns) {
            keepSyncedSegments();
        }
    }

    /**
     * Each inherited run ends in a partly used segment. Once those segments take more space than the logs, a copy is cheap,
     * and keeps repeated starts from filling the disk.
     */
    private boolean shouldInheritRuns(Manifest manifest) {
        long runCount = manifest.inheritedRuns().size();
        long logBytes =
                groups.stream().mapToLong(RecordCodec::estimateSizeBytes).sum();
        return formatVersion >= Manifest.INHERITING_VERSION
                && verdict != Condition.CORRUPT
                && runCount < MAX_INHERITED_RUN_COUNT
                && runCount * options.segmentSizeBytes() <= logBytes;
    }

    /** Syncs the segments again, because an operator may have copied the directory without a sync. */
    private void keepSyncedSegments() throws IOException {
        List<String> names = ParallelReads.readAll(executor, syncedSegments.getSegments(), segment -> {
            try (DataFile file = directory.openForReading(segment.getFileName())) {
                file.sync();
            }
            return segment.getFileName();
        });
        names.forEach(obsoleteFiles::remove);
    }

    /** Returns true if the directory is empty, or holds only the empty first frame of an interrupted first start. */
    private boolean isUnused() throws IOException {
        String firstSegment = SegmentPool.getFileName(nextRunNumber, 0);
        if (fileNames.contains(Manifest.FILE_NAME) || !obsoleteFiles.stream().allMatch(firstSegment::equals)) {
            return false;
        }
        byte[] secondRunId = new byte[Long.BYTES];
        if (!obsoleteFiles.isEmpty()) {
            try (DataFile file = directory.openForReading(firstSegment)) {
                if (file.getSizeBytes() >= options.blockSizeBytes() + secondRunId.length
                        && !file.tryRead(options.blockSizeBytes(), secondRunId, 0, secondRunId.length)) {
                    return false;
                }
            }
        }
        return ByteBuffer.wrap(secondRunId).getLong() == 0;
    }

    /** Returns false if the run is damaged. It has no torn tail, and its later frames were superseded by the next run. */
    private boolean replayInheritedRun(WalRun run) throws IOException {
        FrameIndex index = new FrameIndex(directory, fileNames, run, executor);
        List<Frame> frames = index.getFramesThrough(run.durableFrameSequence());
        frames.forEach(frame -> usedSegments.add(frame.fileName()));
        syncedSegments.addRun(run, frames);
        try (WalReader reader = new WalReader(directory, frames, run.firstFrameSequence())) {
            reader.readRecords(record -> {
                applyRecord(record, reader.getRecordFileName());
                checkpointReferences.addRecord(record, true);
            });
            return !reader.isMalformed()
                    && !index.hasDuplicateFrames()
                    && reader.getIntactSequence() == run.durableFrameSequence();
        }
    }

    private Condition replayLastRun(WalRun run, @Nullable Watermark watermark) throws IOException {
        FrameIndex index = new FrameIndex(directory, fileNames, run, executor);
        // Only the last frame can be torn.
        long syncedSequence = Math.max(run.durableFrameSequence(), index.getLastSequence() - 1);
        // A watermark that is behind a synced frame is itself an old copy, and proves nothing.
        Watermark usable =
                watermark != null && watermark.runId() == run.id() && watermark.frameSequence() >= syncedSequence
                        ? watermark
                        : null;
        List<Frame> frames = usable == null ? index.getFrames() : index.getFramesThrough(usable.frameSequence());
        usedSegments.addAll(index.getUsedFileNames());
        long intactSequence;
        try (WalReader reader = new WalReader(directory, frames, run.firstFrameSequence())) {
            reader.readRecords(record -> {
                applyRecord(record, reader.getRecordFileName());
                if (usable == null && reader.getIntactSequence() > syncedSequence) {
                    unsyncedRecords.add(record);
                }
                checkpointReferences.addRecord(record, reader.getIntactSequence() <= syncedSequence);
            });
            if (usable != null && index.getLastSequence() > usable.frameSequence()) {
                addUnsyncedReferences(index.getFramesOfRecordsAfter(usable.frameSequence()));
            }
            intactSequence = reader.getIntactSequence();
            // Without a watermark, the last frame may exist only in the page cache, and a second sync does not write
            // it after a failed one.
            long durableSequence = usable == null ? syncedSequence : intactSequence;
            syncedSegments.addRun(run.withFrames(run.firstFrameSequence(), durableSequence), frames);
            if (reader.isMalformed() || index.hasDuplicateFrames() || intactSequence < syncedSequence) {
                return Condition.CORRUPT;
            }
            if (usable != null && intactSequence == usable.frameSequence()) {
                return Condition.CURRENT;
            }
        }
        if (index.isTailSegmentMissing()) {
            return Condition.CORRUPT;
        }
        boolean laterRunExisted =
                watermark != null && watermark.runId() != run.id() && watermark.runNumber() >= run.number();
        boolean laterFrameExisted =
                watermark != null && watermark.runId() == run.id() && watermark.isRevokedAfter(index.getLastSequence());
        if (usable != null || laterRunExisted || laterFrameExisted) {
            return Condition.STALE;
        }
        if (!options.trustDisk()) {
            if (intactSequence == index.getLastSequence()) {
                endPosition = new Watermark(run.number(), run.id(), intactSequence);
            }
            return Condition.UNVERIFIED;
        }
        long markedSequence = SyncMarker.readSequence(directory, run.id());
        if (markedSequence > intactSequence) {
            return Condition.CORRUPT;
        }
        // A torn write looks the same as damage to a frame that was reported durable.
        if (markedSequence == SyncMarker.DAMAGED
                || intactSequence < index.getLastSequence()
                || index.hasDamagedTailHeader(directory)) {
            LOG.warn(
                    "The last frame of the write-ahead log in {} is torn or damaged, so the disk is not trusted",
                    directory);
            return Condition.UNVERIFIED;
        }
        return Condition.CURRENT;
    }

    private void addUnsyncedReferences(List<Frame> frames) throws IOException {
        try (WalReader reader =
                new WalReader(directory, frames, frames.getFirst().header().sequence())) {
            reader.readRecords(record -> checkpointReferences.addRecord(record, false));
        }
    }

    private void applyRecord(WalRecord record, String segmentFileName) {
        switch (record) {
            case WalRecord.Append append ->
                replayedGroups
                        .computeIfAbsent(append.groupId(), ReplayedGroup::new)
                        .applyAppend(append);
            case WalRecord.Rewrite rewrite ->
                replayedGroups
                        .computeIfAbsent(rewrite.groupId(), ReplayedGroup::new)
                        .applyRewrite(rewrite, segmentFileName);
            case WalRecord.Deletion deletion -> replayedGroups.remove(deletion.groupId());
            case WalRecord.Verdict recorded ->
                replayedGroups.values().forEach(group -> group.applyVerdict(recorded.condition()));
            case WalRecord.NodeRecord node -> nodeRecords.put(node.key(), node.value());
        }
    }

    private void verifyCheckpoints() throws IOException {
        List<CheckpointFile> files = replayedGroups.values().stream()
                .map(ReplayedGroup::createCheckpointFile)
                .filter(Objects::nonNull)
                .toList();
        List<Boolean> verdicts = ParallelReads.readAll(
                executor,
                files,
                file -> obsoleteFiles.contains(file.getName()) && CheckpointFormat.verifyFile(directory, file));
        for (int index = 0; index < files.size(); index++) {
            CheckpointFile file = files.get(index);
            if (verdicts.get(index)) {
                checkpoints.put(file.getGroupId(), file);
                obsoleteFiles.remove(file.getName());
            } else {
                discardCheckpoint(file);
            }
        }
    }

    private void discardCheckpoint(CheckpointFile file) throws IOException {
        boolean exists = obsoleteFiles.contains(file.getName());
        LOG.error("{} in {} is {}", file, directory, exists ? "damaged" : "missing");
        if (exists) {
            directory.preserveDamaged(file.getName());
        }
        Objects.requireNonNull(replayedGroups.get(file.getGroupId())).discardState();
    }

    /** Frees the segments of interrupted starts, whose names the new run may need. */
    private void deleteOtherRuns(@Nullable Manifest manifest) throws IOException {
        List<WalRun> runs = manifest == null ? List.of() : manifest.listRuns();
        for (String name : fileNames) {
            if (SegmentPool.isSegmentName(name)
                    && runs.stream().noneMatch(run -> SegmentPool.isSegmentOfRun(name, run.number()))) {
                directory.delete(name);
                obsoleteFiles.remove(name);
            }
        }
    }

    /** Frees spare segments and partial or superseded checkpoints, whose space the new run may need on a full disk. */
    private void deleteUnreferencedFiles() throws IOException {
        Set<String> unreferencedFiles = new TreeSet<>(obsoleteFiles);
        unreferencedFiles.removeAll(usedSegments);
        unreferencedFiles.removeAll(checkpointReferences.getFileNames());
        for (String name : unreferencedFiles) {
            directory.delete(name);
            obsoleteFiles.remove(name);
        }
    }

    /** Deletes the segments that the new run has not inherited, and the checkpoints that no group names. Called once the new run is durable. */
    void deleteObsoleteFiles() throws IOException {
        for (String name :
                List.of(ShutdownRecord.FILE_NAME, ShutdownRecord.TEMPORARY_FILE_NAME, SyncMarker.FILE_NAME)) {
            if (fileNames.contains(name)) {
                directory.delete(name);
            }
        }
        for (String name : obsoleteFiles) {
            directory.delete(name);
        }
    }

    Storage.@Nullable UnverifiedRun findUnverifiedRun() {
        return endPosition == null ? null : new Storage.UnverifiedRun(endPosition, previouslyCurrentGroupIds);
    }

    /** Returns true if the watermark proves that the directory is an old copy. */
    boolean isStale() {
        return verdict == Condition.STALE;
    }

    long getNextRunNumber() {
        return nextRunNumber;
    }

    RunStart createRunStart() {
        List<WalRecord> records = new ArrayList<>();
        nodeRecords.forEach((key, value) -> records.add(new WalRecord.NodeRecord(key, value)));
        return inheritsRuns
                ? RunStart.inheritGroups(
                        syncedSegments,
                        unsyncedRecords,
                        verdict,
                        records,
                        groups,
                        groupId -> Objects.requireNonNull(replayedGroups.get(groupId))
                                .getRewriteFileName())
                : RunStart.copyGroups(formatVersion, records, groups);
    }

    List<StoredGroup> getGroups() {
        return groups.stream()
                .map(group -> new StoredGroup(
                        group.groupId(),
                        group.condition(),
                        group.metadata(),
                        group.checkpointOpNumber(),
                        group.entries(),
                        group.commitNumber()))
                .toList();
    }

    SortedMap<String, byte[]> getNodeRecords() {
        return nodeRecords;
    }

    Map<Long, CheckpointFile> getCheckpoints() {
        return checkpoints;
    }
}
