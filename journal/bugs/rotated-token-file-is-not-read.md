# A rotated token file was not read again

**Found by** an independent tester (a model), in 0.4.0, after reports about Patroni.

**Symptom.** The token was rotated with an overlap. `shards join` and the Go, Python and Node workers lost all shards when the old one was removed.

**Cause.** They read the file once, at their start.

**Fix.** Each new connection reads it. While it is empty or unreadable, the last token stays in use. A pipe is still read once, because a second opening could block.

**Cost.** One more read of a file per connection.

**Tests.** `ClientCredentialsTest`, `tls_test.go`, `test_credentials.py`, `credentials.test.mjs`.
