/**
 * The benchmark of single calls, each at a usual size and at a multiple of it. One thread drives each suite; listeners
 * run on the clients' threads. The entry point is {@link io.viewstamp.testkit.calls.CallsCommand}.
 */
@NullMarked
package io.viewstamp.testkit.calls;

import org.jspecify.annotations.NullMarked;
