# Strings with an unpaired surrogate aliased other keys

**Found by** an independent tester (a model).

**Symptom.** `get("a\ud800")` returned the key `a?`. Writes, ranges, conditions, fences and the names of workers and observed elections were encoded in the same way.

**Cause.** Protobuf and the JDK encode an unpaired surrogate as `?`. Only the names of campaigns and joins were checked.

**Fix.** `Utf8` refuses such keys, values and names with `InvalidArgumentException` before anything is sent.

**Test.** `StringEncodingTest.unpairedSurrogateIsRefused` failed without the fix. The tester's script now gets the exception.

**Cost.** One scan of each string. A value that was cut inside a surrogate pair is refused instead of stored with `?`. `Async` methods throw the exception directly.
