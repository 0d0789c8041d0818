/**
 * The interfaces between a node's control plane, its data plane and its observers, and the settings that they share.
 * Each interface names its thread.
 */
@NullMarked
package io.viewstamp.server.api;

import org.jspecify.annotations.NullMarked;
