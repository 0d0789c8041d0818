/** A proxy that decodes the client protocol, so that a case can drop, delay or change single messages. Each connection has two threads. */
@NullMarked
package io.viewstamp.testkit.conformance.proxy;

import org.jspecify.annotations.NullMarked;
