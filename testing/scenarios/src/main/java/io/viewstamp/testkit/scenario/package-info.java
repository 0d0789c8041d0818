/**
 * Scripted faults on real processes under load. {@link io.viewstamp.testkit.scenario.ScenarioCommand} is the entry
 * point, and runs one scenario on the calling thread.
 */
@NullMarked
package io.viewstamp.testkit.scenario;

import org.jspecify.annotations.NullMarked;
