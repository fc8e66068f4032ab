apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gate
spec:
  replicas: 2 # The region's `gates` in the fleet file.
  serviceName: nodes
  minReadySeconds: 20 # A handover takes about 15 s.
  selector: { matchLabels: { role: link } }
  template:
    metadata:
      labels: { app: lanternfall, role: link }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { role: link } }
      containers:
        - name: node
          args:
            - node
            - link
            - --name=$(REGION)-$(POD_NAME)
            - --region=$(REGION)
            - --store=$(STORES)
            - --host=$(POD_IP)
            - --port=7000
            - --http-port=8000
            - --secret-file=/etc/lanternfall/secret/secret
            - --state=/var/lib/lanternfall
            - --log-to-stdout
          resources:
            requests: { cpu: 250m, memory: 256Mi }
            limits: { memory: 1280Mi }
      volumes:
        - { name: state, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gate
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector: { matchLabels: { role: link } }
