/**
 * Encodes the manager's messages and records, and passes them to the host. Runs on the manager's thread. The entry
 * points are {@link io.viewstamp.management.transport.Messenger} and {@link
 * io.viewstamp.management.transport.RecordWriter}.
 */
@NullMarked
package io.viewstamp.management.transport;

import org.jspecify.annotations.NullMarked;
