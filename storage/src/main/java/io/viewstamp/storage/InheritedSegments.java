package io.viewstamp.storage;

import io.viewstamp.storage.FrameIndex.Frame;
import java.util.ArrayList;
import java.util.List;

/**
 * The segments of earlier runs that a replay reads before the current run, oldest first. They are never written again.
 * Their segment indexes are negative and end at -1, because the current run's start at 0. Not thread-safe.
 */
final class InheritedSegments {
    private final List<Segment> segments = new ArrayList<>();

    /** @param run its {@code firstFrameSequence} is that of this segment's first frame */
    record Segment(WalRun run, Frame lastFrame) {
        String getFileName() {
            return lastFrame.fileName();
        }
    }

    /** Adds the segments of {@code run} up to its {@code durableFrameSequence}. {@code frames} are in sequence order. */
    void addRun(WalRun run, List<Frame> frames) {
        for (Frame frame : frames) {
            long sequence = frame.header().sequence();
            if (sequence > run.durableFrameSequence()) {
                return;
            }
            boolean isSameSegment =
                    !segments.isEmpty() && segments.getLast().getFileName().equals(frame.fileName());
            segments.add(new Segment(
                    isSameSegment ? segments.removeLast().run() : run.withFrames(sequence, run.durableFrameSequence()),
                    frame));
        }
    }

    List<Segment> getSegments() {
        return segments;
    }

    /** Returns the runs for the manifest, each from its oldest remaining segment on. */
    List<WalRun> listRuns() {
        List<WalRun> runs = new ArrayList<>();
        for (Segment segment : segments) {
            if (runs.isEmpty() || runs.getLast().number() != segment.run().number()) {
                runs.add(segment.run());
            }
        }
        return runs;
    }

    /** Forgets the segments before {@code segmentIndex}, and returns their file names. */
    List<String> removeSegmentsBefore(long segmentIndex) {
        List<Segment> removed = segments.subList(0, Math.clamp(segments.size() + segmentIndex, 0, segments.size()));
        List<String> fileNames = removed.stream().map(Segment::getFileName).toList();
        removed.clear();
        return fileNames;
    }
}
