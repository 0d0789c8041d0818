# Initializes the nodes of cluster.yaml. Create it once. Needs the secret viewstamp-admin.
apiVersion: batch/v1
kind: Job
metadata:
  name: viewstamp-init
spec:
  backoffLimit: 10
  ttlSecondsAfterFinished: 3600
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: init
          image: viewstamp:0.5.0
          args: [init]
          env:
            - name: VIEWSTAMP_ENDPOINTS
              value: viewstamp-0.viewstamp-peers:7401,viewstamp-1.viewstamp-peers:7401,viewstamp-2.viewstamp-peers:7401
            - {name: VIEWSTAMP_TLS_CA, value: /etc/viewstamp/ca.crt}
            - {name: VIEWSTAMP_TLS_CERTIFICATE, value: /etc/viewstamp/client-admin.crt}
            - {name: VIEWSTAMP_TLS_KEY, value: /etc/viewstamp/client-admin.key}
          resources:
            requests: {cpu: 100m, memory: 256Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/viewstamp, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: credentials
          secret: {secretName: viewstamp-admin, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
