/**
 * Exactly-once execution of numbered requests, entered through {@link io.viewstamp.statemachine.clients.ClientTable}.
 * Replicated state; runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.clients;

import org.jspecify.annotations.NullMarked;
