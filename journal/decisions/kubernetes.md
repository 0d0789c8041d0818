# Kubernetes manifests

No container engine was available, so the manifests had to be checked in two halves: against a real control plane without a kubelet, and as
local processes. [The manual](../../docs/operations/kubernetes.md#what-is-tested) lists what neither covers.

| Choice | Alternative | Reason |
|---|---|---|
| Plain YAML | A Helm chart or an operator | The nodes place and repair groups themselves, and a test can read the files directly. |
| `init` is a job in its own file | An init container, or part of `cluster.yaml` | After the loss of all volumes, an automatic `init` would start an empty cluster whose fencing tokens begin again. |
| Both services publish unready pods | Only the headless one | `/ready` fails if any replica is not normal. One unavailable namespace would remove its members from the service of all others. |
| One secret for all nodes | One per pod | A StatefulSet cannot name a secret by ordinal. Issuing certificates at start would put the CA's key into every pod. |
| Listen on 0.0.0.0 | The pod's address | `kubectl port-forward` connects to the loopback address. |
| Replacement after 3 minutes | The default of 30 s | A guess at how long a volume takes to move; not measured. |
