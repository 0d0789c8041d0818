/**
 * The socket protocol of "viewstamp agent", and its client side. {@link io.viewstamp.client.agent.AgentRegistrar} is
 * thread-safe, and does its I/O on a thread of its own. Applications need neither class.
 */
@NullMarked
package io.viewstamp.client.agent;

import org.jspecify.annotations.NullMarked;
