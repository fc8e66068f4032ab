# What schedulers, gates and controllers have in common. They are StatefulSets for their names: a link's share has
# one part for each name in the fleet file, and a StatefulSet never runs two pods of one name.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: every-node
spec:
  podManagementPolicy: Parallel
  template:
    spec:
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: lanternfall
          envFrom:
            - configMapRef: { name: region }
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: LANTERNFALL_TLS, value: /etc/lanternfall/tls }
          ports:
            - { name: http, containerPort: 8000 }
            - { name: peers, containerPort: 7000 }
          # /live does not depend on the store or on other nodes, so their outage restarts nothing. It also decides
          # readiness: a region's schedulers lose their pods together, and must still give streams an explicit ending.
          startupProbe: { httpGet: { path: /live, port: http, scheme: HTTPS }, periodSeconds: 2, failureThreshold: 60 }
          readinessProbe: { httpGet: { path: /live, port: http, scheme: HTTPS }, periodSeconds: 2, timeoutSeconds: 2 }
          livenessProbe: { httpGet: { path: /live, port: http, scheme: HTTPS }, timeoutSeconds: 5, failureThreshold: 6 }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: state, mountPath: /var/lib/lanternfall }
            - { name: secret, mountPath: /etc/lanternfall/secret, readOnly: true }
            - { name: tls, mountPath: /etc/lanternfall/tls, readOnly: true }
      volumes:
        - name: secret
          secret: { secretName: lanternfall, items: [{ key: SECRET, path: secret }] }
        - name: tls
          secret:
            secretName: lanternfall-tls
            items: [{ key: tls.crt, path: ca.pem }, { key: tls.crt, path: cert.pem }, { key: tls.key, path: key.pem }]
