/**
 * Cluster administration, backup and restore. Calls block the calling thread. The entry point is {@code DefaultAdmin}.
 */
@NullMarked
package io.viewstamp.client.internal.admin;

import org.jspecify.annotations.NullMarked;
