# A raw command ignored the fence of its view

**Found by.** An independent tester (a model), by reading.

**Symptom.** `withFence(token).getRaw().execute(command)` sent no fence, so a former leader's write succeeded.

**Cause.** The fence, and the group of a view's session, were kept outside the object that `getRaw` returns. Session ids start again in a namespace that is created
anew, so a raw put of a session's view could also attach its key to another client's session.

**Fix.** `DefaultRawNamespace` holds both, and applies them to every write. It refuses a command that has a different fence.

The other uses of a repeated id were read, and are safe. Renewals, closes and campaigns are pinned to the session's group. A client id is discarded with its group, and every request names the
group. The etcd API draws lease ids at random. An id that an operator or a raw message states by itself means the current group's session.

**Test.** `RawViewTest`.

**Cost.** A program that made unfenced raw writes through a fenced view must use the plain view.
