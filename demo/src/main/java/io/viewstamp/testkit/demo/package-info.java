/**
 * "viewstamp demo". {@link io.viewstamp.testkit.demo.Demo} drives node and worker processes from its main thread;
 * one thread per worker reads that worker's events into a shared record.
 */
@NullMarked
package io.viewstamp.testkit.demo;

import org.jspecify.annotations.NullMarked;
