/**
 * Client connections, entered through {@link io.viewstamp.server.frontend.ClientConnection}: decoding, authorization, and
 * the budgets of request and response buffers. Every connection belongs to the loop that accepted it.
 */
@NullMarked
package io.viewstamp.server.frontend;

import org.jspecify.annotations.NullMarked;
