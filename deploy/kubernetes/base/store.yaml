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
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: nats
          image: lanternfall
          command: [nats-server]
          args: [--config, /etc/lanternfall/store/nats.conf, --store_dir, /var/lib/lanternfall]
          envFrom:
            - configMapRef: { name: region }
          env: # NATS reads each value as configuration, hence the quotes.
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: CLIENT_KEY, valueFrom: { secretKeyRef: { name: lanternfall, key: STORE_CLIENT_PASSWORD } } }
            - { name: ROUTE_KEY, valueFrom: { secretKeyRef: { name: lanternfall, key: STORE_ROUTE_PASSWORD } } }
            - { name: NAME, value: '"store-$(REGION)"' }
            - { name: CLIENTS, value: '"$(POD_IP):4222"' }
            - { name: PEERS, value: '"$(POD_IP):6222"' }
            - { name: MONITOR, value: '"$(POD_IP):8222"' }
            - name: ROUTES
              value: >-
                ["nats-route://route:$(ROUTE_KEY)@$(ROUTE_0)",
                "nats-route://route:$(ROUTE_KEY)@$(ROUTE_1)",
                "nats-route://route:$(ROUTE_KEY)@$(ROUTE_2)"]
          ports:
            - { name: clients, containerPort: 4222 }
            - { name: routes, containerPort: 6222 }
            - { name: monitor, containerPort: 8222 }
          # Ready means caught up, so that a rollout waits for it. Alive does not need the other regions.
          readinessProbe: { httpGet: { path: /healthz, port: monitor }, periodSeconds: 5, timeoutSeconds: 5 }
          livenessProbe:
            httpGet: { path: "/healthz?js-enabled-only=true", port: monitor }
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
            - { name: config, mountPath: /etc/lanternfall/store, readOnly: true }
      volumes:
        - { name: config, configMap: { name: store } }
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
