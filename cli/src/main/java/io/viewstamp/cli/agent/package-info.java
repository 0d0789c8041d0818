/**
 * "viewstamp agent", which ends the sessions of processes that have exited. One thread of {@link
 * io.viewstamp.cli.agent.Agent} owns all descriptors and connections. The design is in journal/decisions/proof-of-exit.md.
 */
@NullMarked
package io.viewstamp.cli.agent;

import org.jspecify.annotations.NullMarked;
