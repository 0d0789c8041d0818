#!/usr/bin/env bash
# Replaces the outdated pods of the StatefulSet by eviction, which the disruption budget allows only while all other
# pods are ready. Returns when all pods are current and ready, and may be interrupted and repeated.
# Arguments, such as --namespace, go to kubectl.
set -euo pipefail
kubectl=(kubectl "$@")
previous_message=

while true; do
  statefulset=$("${kubectl[@]}" get statefulset viewstamp --output \
    'jsonpath={.metadata.namespace} {.spec.replicas} {.metadata.generation} {.status.observedGeneration} {.status.updateRevision}')
  read -r namespace pod_count generation observed_generation revision <<<"$statefulset"
  pods=$("${kubectl[@]}" get pods --selector app.kubernetes.io/name=viewstamp --output \
    'jsonpath={range .items[*]}{.metadata.name} {.metadata.uid} {.metadata.labels.controller-revision-hash} {.status.conditions[?(@.type=="Ready")].status}{"\n"}{end}')
  updated_count=0 refusal=
  while [[ $generation == "$observed_generation" ]] && read -r name uid pod_revision is_ready && [[ -n $name ]]; do
    if [[ $pod_revision == "$revision" ]]; then
      [[ $is_ready != True ]] || ((++updated_count))
    elif response=$("${kubectl[@]}" create --raw "/api/v1/namespaces/$namespace/pods/$name/eviction" --filename - 2>&1 <<END
{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "$name"}, "deleteOptions": {"preconditions": {"uid": "$uid"}}}
END
    ); then
      echo "evicted $name"
    elif [[ $response =~ \((TooManyRequests|NotFound|Conflict)\) ]]; then
      refusal="; the next eviction waits until all other pods are ready"
    else
      echo "cannot evict $name: $response" >&2
      exit 1
    fi
  done <<<"$pods"
  message="$updated_count of $pod_count pods are current and ready$refusal"
  [[ $message == "$previous_message" ]] || echo "$message"
  previous_message=$message
  ((updated_count < pod_count)) || break
  sleep 2
done
