package io.viewstamp.storage;

/**
 * The frames that one process has written to the WAL, as far as a replay needs them.
 *
 * @param number part of the names of the run's segments
 * @param id part of the header of each frame
 * @param firstFrameSequence replay starts at the first record that begins in or after this frame
 * @param durableFrameSequence frames up to this one were synced; an inherited run ends with it
 */
record WalRun(
        long number,
        long id,
        int blockSizeBytes,
        int segmentSizeBytes,
        long firstFrameSequence,
        long durableFrameSequence) {
    WalRun withFrames(long firstSequence, long durableSequence) {
        return new WalRun(number, id, blockSizeBytes, segmentSizeBytes, firstSequence, durableSequence);
    }
}
