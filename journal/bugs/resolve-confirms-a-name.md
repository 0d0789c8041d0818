# A caller without rights can confirm a namespace's name

**Open.** Found by a review of [the agent's design](../decisions/proof-of-exit.md#the-request).

**Symptom.** A valid client without a right on a namespace sends a guessed name with each small group id. The right pair returns the route, and every other one `PERMISSION_DENIED`. It learns no key and no session.

**Cause.** An agent has no right, and its resolve has only the name and the group id. So any caller can send what an agent sends.

| Attempt | Result |
|---|---|
| Answer by the group id alone, and repeat the presented name in the route | Built and undone. The guess then told nothing. But after one report with the id of another namespace, the agent kept that route, and its next valid report was denied. A worker of a second cluster on the same host causes that. A client never returns to a lower group id, so no later response can repair it. |
| Unguessable group ids | Not built. Ids must increase within 40 bits, so a million creations leave 20 random bits each. Existing namespaces keep their ids, and confirmation records rely on dense ones. |
| The session's secret in the resolve, or a right for agents | Either would close it, and would refuse the agents or access files of 0.4.0. An exception for old agents is no fix, because a caller can claim any feature level. |

An agent of 0.4.0 thus needs the refusal of a wrong pair, and that refusal is the disclosure.

**Tests.** `AuthorizationTest.resolveWithoutARightDoesNotConfirmAName` is an expected failure. `reportWithTheGroupIdOfAnotherNamespaceDoesNotMisrouteLaterReports` failed with the first attempt.
