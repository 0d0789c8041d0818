package io.viewstamp.client;

/**
 * How far a backup or restore has come; the last report is also its result.
 *
 * @param revision the revision at which the backup was read
 * @param byteCount the size of the keys and values processed
 */
public record BackupProgress(long revision, long keyCount, long byteCount) {}
