/**
 * The durable state of a node: one write-ahead log (WAL) for all groups, node records and checkpoint files. The entry
 * point is {@link io.viewstamp.storage.Storage#open}. The package starts no thread. After opening, all blocking work
 * runs on two injected serial executors, and all files are reached through {@link io.viewstamp.storage.DataDirectory}
 * and {@link io.viewstamp.storage.WatermarkStore}.
 */
@NullMarked
package io.viewstamp.storage;

import org.jspecify.annotations.NullMarked;
