# Faults outside the model

A second developer checked whether the faults that the guarantees exclude could be handled. In each, a node has the same inputs as in an execution in which it must serve.

| Fault | The execution that looks the same | Expected failure |
|---|---|---|
| An old copy of a disk with `--trust-disk` | A reboot. The option's only effect is to resume without a proof, and the default handles the fault. | `FalseDeclarationTest.oldCopyOfATrustedDiskLosesNoWrite` |
| `node remove --lost` for a member that runs behind a partition | That member is dead. The command exists to continue without its log, and already refuses while any node reaches it. | `FalseDeclarationTest.lossDeclarationOfARunningMemberLosesNoWrite` |
| `force-recover` while a majority runs behind a partition | For the majority, the minority has died. It could only stop by giving up fault tolerance. | `ReplacedMajorityTest.majorityThatRunsDuringAForcedRecoveryRefusesClients` |
| A virtual machine resumes from an old memory snapshot | A pause. Memory, disk and runtime directory agree with each other. Detecting it needs a counter outside the machine, which would have to be read before every message. | None: the simulator cannot copy a running process. |
| A removed node starts with a release before 0.3.0 | Its code is fixed, and it refuses the handshakes of later releases or [is refused](version-skew.md). | None: no change of this release could make it pass. |

Members that are merely down during a forced recovery were in this class too, wrongly. They [now wait](restart-confirmation.md#a-majority-is-not-enough).
