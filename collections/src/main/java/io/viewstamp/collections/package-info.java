/**
 * Deques for data that lives for seconds and is written at a high rate, entered through {@link
 * io.viewstamp.collections.PackedDeque}. As separate objects, such data would be copied by every young collection. One
 * thread owns each deque.
 */
@NullMarked
package io.viewstamp.collections;

import org.jspecify.annotations.NullMarked;
