/**
 * Attributes the time of the slowest operations to stages, from the logs of nodes and generators. It runs after the
 * load, from {@link io.viewstamp.testkit.stages.StageAttribution}.
 */
@NullMarked
package io.viewstamp.testkit.stages;

import org.jspecify.annotations.NullMarked;
