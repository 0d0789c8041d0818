# One agent per host. Needs the secret viewstamp-agent, whose client needs no rights.
# A worker's pod mounts the host's directory /run/viewstamp-agent, and sets VIEWSTAMP_AGENT to the agent.sock in it.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: viewstamp-agent
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: viewstamp-agent}
  template:
    metadata:
      labels: {app.kubernetes.io/name: viewstamp-agent}
    spec:
      # The agent must see the processes of other pods.
      hostPID: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      tolerations:
        - operator: Exists
      securityContext:
        # Root owns the host's directory, and only root keeps an added capability.
        runAsUser: 0
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: agent
          image: viewstamp:0.5.0
          args: [agent, --socket, /run/viewstamp-agent/agent.sock]
          env:
            - name: VIEWSTAMP_ENDPOINTS
              value: viewstamp-0.viewstamp-peers:7401,viewstamp-1.viewstamp-peers:7401,viewstamp-2.viewstamp-peers:7401
            - {name: VIEWSTAMP_TLS_CA, value: /etc/viewstamp/ca.crt}
            - {name: VIEWSTAMP_TLS_CERTIFICATE, value: /etc/viewstamp/client-agent.crt}
            - {name: VIEWSTAMP_TLS_KEY, value: /etc/viewstamp/client-agent.key}
          resources:
            requests: {cpu: 50m, memory: 64Mi}
            limits: {memory: 192Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            # The agent reads the link /proc/PID/ns/pid of each worker.
            capabilities: {drop: [ALL], add: [SYS_PTRACE]}
          volumeMounts:
            - {name: socket, mountPath: /run/viewstamp-agent}
            - {name: credentials, mountPath: /etc/viewstamp, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: socket
          hostPath: {path: /run/viewstamp-agent, type: DirectoryOrCreate}
        - name: credentials
          secret: {secretName: viewstamp-agent, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
