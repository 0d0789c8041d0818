/**
 * What all control workflows know about the cluster's nodes and groups, and their calls to a group. Runs on the control
 * event loop. The entry point is {@link io.viewstamp.server.control.cluster.ControlContext}.
 */
@NullMarked
package io.viewstamp.server.control.cluster;

import org.jspecify.annotations.NullMarked;
