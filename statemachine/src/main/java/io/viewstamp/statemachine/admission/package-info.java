/**
 * The primary's decision whether the members have capacity for a write, entered through
 * {@link io.viewstamp.statemachine.admission.WriteAdmission}. Not replicated; runs on the replica's event loop.
 */
@NullMarked
package io.viewstamp.statemachine.admission;

import org.jspecify.annotations.NullMarked;
