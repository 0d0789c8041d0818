package io.viewstamp.client;

/**
 * The size of a namespace at {@code revision}.
 *
 * @param storedBytes what {@code quotaBytes} limits: the current keys and values, plus an overhead per key
 */
public record NamespaceUsage(long revision, long keyCount, long sessionCount, long storedBytes, long quotaBytes) {}
