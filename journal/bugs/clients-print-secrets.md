# Clients printed tokens and keys

**Found by** an independent tester (a model), in 0.4.0.

**Symptom.** `console.log(client)` printed the access token in Node. Errors printed a private key that was passed instead of its path, and a token whose file was passed as the revocation list.

**Cause.** The token was an enumerable property. The errors quoted the path and the invalid line.

**Fix.** The token is a private field. A path that is PEM text or a token is refused without being quoted, also by nodes and commands. An invalid line is named by its number.

**Cost.** None.

**Tests.** The conformance case `credential-files`; `credentials.test.mjs`, `test_credentials.py`, `ClientCredentialsTest`.
