/** The cases, grouped by topic. Cases lists them. A case reports a violation by throwing AssertionError. */
@NullMarked
package io.viewstamp.testkit.conformance.cases;

import org.jspecify.annotations.NullMarked;
