/**
 * The requests to one replica, entered through {@link io.viewstamp.server.serving.GroupRequests}, which queues, serves,
 * forwards or redirects each. Runs on the group's loop, except for the node-wide route table and renewal backlog.
 */
@NullMarked
package io.viewstamp.server.serving;

import org.jspecify.annotations.NullMarked;
