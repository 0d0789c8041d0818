/**
 * TLS, authentication and access rights for all listeners and for the client. A node's entry point is {@link
 * io.viewstamp.security.NodeSecurity}, and a client's is {@link io.viewstamp.security.ClientTls}. Every public class is
 * thread-safe.
 */
@NullMarked
package io.viewstamp.security;

import org.jspecify.annotations.NullMarked;
