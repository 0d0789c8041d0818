package io.viewstamp.statemachine.watch;

/** The bytes of a message that several streams send. Never compared, and never changed. */
@SuppressWarnings("ArrayRecordComponent")
record EncodedMessage(byte[] bytes) implements EncodingCache.Encoding {}
