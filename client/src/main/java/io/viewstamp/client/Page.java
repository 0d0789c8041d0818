package io.viewstamp.client;

import java.util.List;

/**
 * Entries in key order, all read at {@code revision}. Watch from {@code revision + 1} to see every later change.
 *
 * @param hasMore true if the range continues after the last entry
 */
public record Page(List<Entry> entries, long revision, boolean hasMore) {}
