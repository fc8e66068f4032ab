# The controller makes each prefill and decode pod from this, adding a name, two labels and a node selector.
# As it stands a pod runs the simulated engine, and asks for no GPU.
apiVersion: v1
kind: PodTemplate
metadata:
  name: pod
template:
  metadata:
    labels: { app: lanternfall, role: pod }
  spec:
    automountServiceAccountToken: false
    enableServiceLinks: false
    terminationGracePeriodSeconds: 310 # On SIGTERM its streams have up to 300 s to move or finish.
    securityContext:
      runAsNonRoot: true
      fsGroup: 10001
      seccompProfile: { type: RuntimeDefault }
    containers:
      - name: node
        image: lanternfall
        args:
          - node
          - $(ROLE)
          - --name=$(POD_NAME)
          - --region=$(REGION)
          - --store=$(STORES)
          - --host=$(POD_IP)
          - --port=7000
          - --http-port=8000
          - --secret-file=/etc/lanternfall/secret/secret
          - --state=/var/lib/lanternfall
          - --log-to-stdout
          - --rented
        envFrom:
          - configMapRef: { name: region }
        env:
          - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          - { name: LANTERNFALL_TLS, value: /etc/lanternfall/tls }
          - { name: ROLE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['lanternfall/first-role']" } } }
        ports:
          - { name: http, containerPort: 8000 }
          - { name: peers, containerPort: 7000 }
        # Only readiness depends on the engine, which a restart of the agent would not mend.
        startupProbe: { httpGet: { path: /live, port: http, scheme: HTTPS }, periodSeconds: 2, failureThreshold: 150 }
        readinessProbe: { httpGet: { path: /health, port: http, scheme: HTTPS }, periodSeconds: 2, timeoutSeconds: 2 }
        livenessProbe: { httpGet: { path: /live, port: http, scheme: HTTPS }, timeoutSeconds: 5, failureThreshold: 6 }
        resources:
          requests: { cpu: 500m, memory: 512Mi }
          limits: { memory: 2Gi }
        securityContext:
          allowPrivilegeEscalation: false
          readOnlyRootFilesystem: true
          capabilities: { drop: [ALL] }
        volumeMounts:
          - { name: state, mountPath: /var/lib/lanternfall }
          - { name: secret, mountPath: /etc/lanternfall/secret, readOnly: true }
          - { name: tls, mountPath: /etc/lanternfall/tls, readOnly: true }
    volumes:
      - { name: state, emptyDir: {} }
      - name: secret
        secret: { secretName: lanternfall, items: [{ key: SECRET, path: secret }] }
      - name: tls
        secret:
          secretName: lanternfall-tls
          items: [{ key: tls.crt, path: ca.pem }, { key: tls.crt, path: cert.pem }, { key: tls.key, path: key.pem }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: pod
spec:
  minAvailable: 2 # Pods with no owner allow only a whole number here. Keep it below the usual count.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: { matchLabels: { role: pod } }
