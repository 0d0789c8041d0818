/** The conformance suite for clients. ConformanceSuite runs each case on a thread of its own, against one cluster. */
@NullMarked
package io.viewstamp.testkit.conformance;

import org.jspecify.annotations.NullMarked;
