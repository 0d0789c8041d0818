/**
 * The {@code bench} command: cluster set-up, fixed-rate measurement, capacity search and the report. It runs on the
 * main thread, from {@link io.viewstamp.testkit.bench.BenchCommand}.
 */
@NullMarked
package io.viewstamp.testkit.bench;

import org.jspecify.annotations.NullMarked;
