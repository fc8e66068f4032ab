apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: scheduler
spec:
  replicas: 2 # The region's `schedulers` in the fleet file.
  serviceName: nodes
  minReadySeconds: 5
  selector: { matchLabels: { role: scheduler } }
  template:
    metadata:
      labels: { app: lanternfall, role: scheduler }
    spec:
      automountServiceAccountToken: false
      # 5 s for load balancers to notice, 15 s for streams to finish, and 3 s to ship their records.
      terminationGracePeriodSeconds: 315 # Its streams have up to 300 s to finish.
      affinity: # Schedulers and gates host the recorders, so no machine may have two.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchExpressions: [{ key: role, operator: In, values: [scheduler, link] }] }
      containers:
        - name: node
          args:
            - node
            - scheduler
            - --name=$(REGION)-$(POD_NAME)
            - --region=$(REGION)
            - --store=$(STORES)
            - --host=$(POD_IP)
            - --port=7000
            - --http-port=8000
            - --secret-file=/etc/lanternfall/secret/secret
            - --state=/var/lib/lanternfall
            - --log-to-stdout
          lifecycle:
            preStop: { sleep: { seconds: 5 } }
          resources: # No CPU limit: a throttled scheduler stalls every stream that it has.
            requests: { cpu: "1", memory: 1Gi }
            limits: { memory: 16Gi } # With every quota and socket buffer full. Add 100 MiB for each tenant beyond five.
  volumeClaimTemplates: # For the facts that its recorder holds and the store has not yet taken.
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 5Gi } }
---
# Put your ingress in front of this. It must not buffer responses, and must allow them ten minutes.
apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: { role: scheduler }
  ports:
    - { name: https, port: 443, targetPort: http }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: scheduler
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: { matchExpressions: [{ key: role, operator: In, values: [scheduler, link] }] } # Every recorder's host.
