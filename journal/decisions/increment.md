# An atomic increment

## Problem

A counter needed a read and a compare-and-set, and all but one of the concurrent attempts fail. Its rate falls as clients are added.

## Options

| Option | Result |
|---|---|
| A field of `PutRequest` | Every rule for puts would apply unchanged. But a primary of 0.3.0 ignores an unknown field, so a request that an upgraded backup forwards to it would store an empty value. Not built. |
| **A new kind of operation** | Chosen. A primary of 0.3.0 refuses it. For validation, costs and release tickets it counts as the largest put that it can amount to. |
| Eight binary bytes as the value | Unreadable with `get` or `etcdctl`, and any 8-byte text would be a valid counter. Decimal text can also be set with an ordinary put. |

The value is parsed as Latin-1. `Long.parseLong` accepts the digits of every script, so with UTF-8 the result could differ between the Unicode versions of two replicas' JDKs.

## Result

64 threads of one Java client on one key, against `viewstamp dev` on a busy machine, two alternating runs of 4 s: 219 and 435 per second with compare-and-set, and 38,474 and 37,453 with increments. Each final value equalled the number of acknowledgements.
