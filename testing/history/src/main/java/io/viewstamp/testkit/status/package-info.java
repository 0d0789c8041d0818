/**
 * Stateless queries on the status that a real or simulated cluster reports.
 */
@NullMarked
package io.viewstamp.testkit.status;

import org.jspecify.annotations.NullMarked;
