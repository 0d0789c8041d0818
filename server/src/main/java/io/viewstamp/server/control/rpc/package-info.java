/**
 * Calls between the control planes of nodes, their messages, and the futures and timers of control workflows. Runs on
 * the control event loop. The entry point is {@link io.viewstamp.server.control.rpc.NodeRpc}.
 */
@NullMarked
package io.viewstamp.server.control.rpc;

import org.jspecify.annotations.NullMarked;
