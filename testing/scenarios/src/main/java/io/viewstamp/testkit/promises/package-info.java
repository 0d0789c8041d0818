/**
 * A black-box check of every documented promise. It was written from the user documentation and uses only the public
 * client and the command line. It shares no logic with the history checker, so that one defect cannot affect both.
 *
 * <p>{@link io.viewstamp.testkit.promises.CheckPromisesCommand} is the entry point. Workload threads and one fault
 * thread append {@code Event}s to a {@code RunRecord}; afterwards each {@code Promise} is a pure function of that record.
 */
@NullMarked
package io.viewstamp.testkit.promises;

import org.jspecify.annotations.NullMarked;
