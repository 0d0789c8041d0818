/**
 * Fault scenarios: real node processes under load, with a checked history. {@link
 * io.viewstamp.testkit.scenario.ScenarioRunner} runs one {@link io.viewstamp.testkit.scenario.Scenario} on the calling
 * thread, and {@link io.viewstamp.testkit.scenario.ScenarioCommand} is the entry point.
 */
@NullMarked
package io.viewstamp.testkit.scenario;

import org.jspecify.annotations.NullMarked;
