# A slow reader of a JSON response is closed as stalled

**Found by** an independent tester (a model), on a real process.

**Symptom.** A client that read a range of 27 MB at 1.35 MB/s lost its connection after 12 s, while another client's requests were being refused. The guide allows it a minute. Without the refusals it finished in 20 s.

**Cause.** `ClientConnection` counted bytes as transferred when they were passed to the channel. HTTP/2 passes only what the socket accepts, but the gateway passes a whole response, so each later interval had a rate of zero.

**Fix.** The rate excludes the growth of the channel's outbound buffer, and includes its shrinking.

**Tests.** `EtcdLargeRangeTest.slowJsonReaderKeepsItsConnectionWhileBuffersAreShort`.
