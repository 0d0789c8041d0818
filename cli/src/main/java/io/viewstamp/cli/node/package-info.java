/** The commands "server" and "dev". The main thread starts the nodes, waits for a signal, and stops them. */
@NullMarked
package io.viewstamp.cli.node;

import org.jspecify.annotations.NullMarked;
