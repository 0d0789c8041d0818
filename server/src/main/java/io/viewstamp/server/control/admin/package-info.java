/**
 * Handles clients' resolve and admin requests, and runs the commands for nodes and placement. Runs on the control event
 * loop. The entry point is {@link io.viewstamp.server.control.admin.RequestHandler}.
 */
@NullMarked
package io.viewstamp.server.control.admin;

import org.jspecify.annotations.NullMarked;
