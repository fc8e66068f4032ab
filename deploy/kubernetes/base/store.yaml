# This region's one node of the three-node store. Other regions must be able to resolve and reach it.
# A disruption budget cannot span clusters, so this one forbids eviction: move a store by hand, a region at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: store
spec:
  replicas: 1
  serviceName: store
  selector: { matchLabels: { role: store } }
  template:
    metadata:
      labels: { app: lanternfall, role: store }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch # Or each start would change the owner of every file.
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: nats
          image: lanternfall
          args:
            - store
            - --name=store-$(REGION)
            - --store=$(STORES)
            - --fleet=/etc/lanternfall/fleet/fleet.toml
            - --monitor-port=8222
            - --secret-file=/etc/lanternfall/secret/secret
            - --state=/var/lib/lanternfall
          envFrom:
            - configMapRef: { name: region }
          env:
            - { name: LANTERNFALL_TLS, value: /etc/lanternfall/tls }
          ports:
            - { name: clients, containerPort: 4222 }
            - { name: routes, containerPort: 6222 }
            - { name: monitor, containerPort: 8222 }
          # Ready means caught up, so that a rollout waits for it. Alive does not need the other regions.
          readinessProbe: { httpGet: { path: /healthz, port: monitor }, periodSeconds: 5, timeoutSeconds: 5 }
          livenessProbe:
            tcpSocket: { port: clients } # Open while it reads its disk and waits to be let in; the monitor is not.
            initialDelaySeconds: 30
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: { cpu: "1", memory: 1Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/lanternfall }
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
  volumeClaimTemplates:
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
---
apiVersion: v1
kind: Service
metadata:
  name: store
spec:
  clusterIP: None
  publishNotReadyAddresses: true # It cannot become ready until its peers can find it.
  selector: { role: store }
  ports:
    - { name: clients, port: 4222 }
    - { name: routes, port: 6222 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: store
spec:
  maxUnavailable: 0
  selector: { matchLabels: { role: store } }
