# Writes the fleet file to the store. It removes itself when done, so that each `kubectl apply` runs it again.
apiVersion: batch/v1
kind: Job
metadata:
  name: publish
spec:
  ttlSecondsAfterFinished: 30
  backoffLimit: 20 # A new store waits for all three regions.
  podFailurePolicy: # Only exit 2 means that nothing was written. A retry after that could undo a later publication.
    rules:
      - action: FailJob
        onExitCodes: { operator: NotIn, values: [2] }
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: publish
          image: lanternfall
          args:
            - publish
            - --fleet=/etc/lanternfall/fleet/fleet.toml
            - --store=$(STORES)
            - --secret-file=/etc/lanternfall/secret/secret
          envFrom:
            - configMapRef: { name: region }
          env:
            - { name: LANTERNFALL_TLS, value: /etc/lanternfall/tls }
            - { name: LANTERNFALL_ALLOW_SILENT, value: "1" } # Or one dead node would fail the job.
          resources:
            requests: { cpu: 100m, memory: 256Mi }
            limits: { memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: fleet, mountPath: /etc/lanternfall/fleet, readOnly: true }
            - { name: secret, mountPath: /etc/lanternfall/secret, readOnly: true }
            - { name: tls, mountPath: /etc/lanternfall/tls, readOnly: true }
      volumes:
        - { name: fleet, configMap: { name: fleet } }
        - name: secret
          secret: { secretName: lanternfall, items: [{ key: SECRET, path: secret }] }
        - name: tls
          secret:
            secretName: lanternfall-tls
            items: [{ key: tls.crt, path: ca.pem }, { key: tls.crt, path: cert.pem }, { key: tls.key, path: key.pem }]
