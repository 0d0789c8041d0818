/**
 * What all scenarios share. {@link io.viewstamp.testkit.scenario.run.ScenarioRunner} starts a cluster and its load,
 * runs one {@link io.viewstamp.testkit.scenario.run.Scenario} on the calling thread, and checks the history.
 */
@NullMarked
package io.viewstamp.testkit.scenario.run;

import org.jspecify.annotations.NullMarked;
