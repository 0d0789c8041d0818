# Five nodes with TLS. Needs the secret viewstamp-nodes; see docs/operations/kubernetes.md.
apiVersion: v1
kind: Service
metadata:
  name: viewstamp-peers
spec:
  clusterIP: None
  # A node becomes ready only after its peers and "init" have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: viewstamp}
  ports:
    - {name: native, port: 7401}
    - {name: https, port: 7501}
---
apiVersion: v1
kind: Service
metadata:
  name: viewstamp
spec:
  selector: {app.kubernetes.io/name: viewstamp}
  ports:
    - {name: native, port: 7401}
    - {name: https, port: 7501}
    - {name: etcd, port: 7601}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: viewstamp
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: viewstamp}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: viewstamp
spec:
  replicas: 5
  serviceName: viewstamp-peers
  # No pod becomes ready alone.
  podManagementPolicy: Parallel
  # With that policy, a RollingUpdate deletes pods while others are not ready. Run update.sh after a change.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels: {app.kubernetes.io/name: viewstamp}
  template:
    metadata:
      labels: {app.kubernetes.io/name: viewstamp}
    spec:
      terminationGracePeriodSeconds: 45
      automountServiceAccountToken: false
      # The command reads its options from variables named VIEWSTAMP_*.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: viewstamp}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: viewstamp}
      containers:
        - name: viewstamp
          image: viewstamp:0.5.0
          args:
            - server
            - --name=$(POD_NAME)
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7401
            - --http-listen=0.0.0.0:7501
            - --etcd-listen=0.0.0.0:7601
            - --advertise=$(POD_NAME).viewstamp-peers.$(POD_NAMESPACE).svc:7401
            - --seeds=viewstamp-0.viewstamp-peers:7401,viewstamp-1.viewstamp-peers:7401,viewstamp-2.viewstamp-peers:7401
            - --data-directory=/var/lib/viewstamp/data
            - --runtime-directory=/run/viewstamp
            # Long enough for a pod and its volume to move to another machine.
            - --replacement-timeout=3m
            - --tls-ca=/etc/viewstamp/ca.crt
            - --tls-certificate=/etc/viewstamp/node-$(POD_NAME).crt
            - --tls-key=/etc/viewstamp/node-$(POD_NAME).key
            - --access-file=/etc/viewstamp/access.toml
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Empty unless Kubernetes copies this label from the machine to the pod.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: native, containerPort: 7401}
            - {name: https, containerPort: 7501}
            - {name: etcd, containerPort: 7601}
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /live}
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 90
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /live}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /ready/node}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 2
          resources:
            # No CPU limit: other nodes take a throttled node for a failed one.
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/viewstamp}
            - {name: runtime, mountPath: /run/viewstamp}
            - {name: credentials, mountPath: /etc/viewstamp, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        # Outlasts a crashed container, and proves to the next one that its disk is current.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: credentials
          secret: {secretName: viewstamp-nodes, defaultMode: 0440}
        # For the native libraries of epoll and TLS.
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
