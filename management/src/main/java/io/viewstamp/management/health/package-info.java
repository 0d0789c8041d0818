/**
 * Decides which nodes are sick and which links are faulty. Each node measures its peers and gossips its complaints, and
 * every node derives the same verdicts from them. Runs on the manager's thread. The entry point is {@link
 * io.viewstamp.management.health.HealthModel}. See journal/decisions/node-health.md.
 */
@NullMarked
package io.viewstamp.management.health;

import org.jspecify.annotations.NullMarked;
