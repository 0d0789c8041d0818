package io.viewstamp.storage;

/**
 * Settings of a {@link Storage}. All but {@code nodeName} may change between runs.
 *
 * @param trustDisk reports an intact disk as current even without a watermark; each batch of writes then needs two syncs
 * @param blockSizeBytes the alignment of WAL writes; a multiple of the disk's sector size
 * @param retainedSegmentCount no group is asked to rewrite while the WAL has at most this many segments
 */
public record StorageOptions(
        String nodeName, boolean trustDisk, int blockSizeBytes, int segmentSizeBytes, int retainedSegmentCount) {

    public StorageOptions {
        if (blockSizeBytes < 64 || blockSizeBytes > 65_536 || Integer.bitCount(blockSizeBytes) != 1) {
            throw new IllegalArgumentException(
                    "blockSizeBytes=" + blockSizeBytes + " must be a power of two from 64 to 65536");
        }
        if (segmentSizeBytes <= 0 || segmentSizeBytes % blockSizeBytes != 0) {
            throw new IllegalArgumentException("segmentSizeBytes=" + segmentSizeBytes
                    + " must be a positive multiple of blockSizeBytes=" + blockSizeBytes);
        }
        if (retainedSegmentCount < 2) {
            throw new IllegalArgumentException("retainedSegmentCount=" + retainedSegmentCount + " must be at least 2");
        }
    }

    public static StorageOptions createDefault(String nodeName, boolean trustDisk) {
        return new StorageOptions(nodeName, trustDisk, 4096, 4 << 20, 16);
    }
}
