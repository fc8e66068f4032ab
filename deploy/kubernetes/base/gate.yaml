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
      affinity: # Schedulers and gates host the recorders, so no machine may have two.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: { matchExpressions: [{ key: role, operator: In, values: [scheduler, link] }] }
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
            limits: { memory: 4Gi } # A large fleet's settlers take up to 3 GB of it.
  volumeClaimTemplates: # The first gate hosts a recorder.
    - metadata: { name: state }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 5Gi } }
