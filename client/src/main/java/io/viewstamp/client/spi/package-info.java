/**
 * What the client needs from its environment: a {@link io.viewstamp.client.spi.ClientLoop} and a
 * {@link io.viewstamp.client.spi.Transport}. Netty implements both by default, and a simulator substitutes its own.
 */
@NullMarked
package io.viewstamp.client.spi;

import org.jspecify.annotations.NullMarked;
