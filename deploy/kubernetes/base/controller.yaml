# One replica in each of the first `controllers` regions. Each region numbers its own, with `ordinals.start`.
# It has no disruption budget: its standby is in another cluster, and serving does not need either.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: controller
spec:
  replicas: 1
  serviceName: nodes
  selector: { matchLabels: { role: controller } }
  template:
    metadata:
      labels: { app: lanternfall, role: controller }
    spec:
      serviceAccountName: controller
      terminationGracePeriodSeconds: 10
      containers:
        - name: node
          args:
            - node
            - controller
            - --name=$(POD_NAME)
            - --region=$(REGION)
            - --store=$(STORES)
            - --host=$(POD_IP)
            - --port=7000
            - --http-port=8000
            - --secret-file=/etc/lanternfall/secret/secret
            - --state=/var/lib/lanternfall
            - --log-to-stdout
            - --sizer=dpp
            - --kubernetes=/etc/lanternfall/places/places.toml
          resources:
            requests: { cpu: 250m, memory: 256Mi }
            limits: { memory: 4Gi } # A large fleet's settlers take up to 3 GB of it.
          volumeMounts:
            - { name: places, mountPath: /etc/lanternfall/places, readOnly: true }
            - { name: access, mountPath: /etc/lanternfall/access, readOnly: true }
      volumes:
        - { name: state, emptyDir: {} }
        - { name: places, configMap: { name: places } }
        - { name: access, secret: { secretName: access } }
---
# The leader may be in any region, so every controller is given a token of this account in every region.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: controller
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: controller
rules:
  - { apiGroups: [""], resources: [pods], verbs: [list, watch, create, delete] }
  - { apiGroups: [""], resources: [podtemplates], verbs: [get] }
  - { apiGroups: [""], resources: [configmaps], resourceNames: [pod-book], verbs: [get, patch] }
  - { apiGroups: [""], resources: [configmaps], verbs: [create] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: controller
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: controller }
subjects:
  - { kind: ServiceAccount, name: controller }
---
# To see the taints by which a cloud's notice reaches a Node.
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: lanternfall-nodes
rules:
  - { apiGroups: [""], resources: [nodes], verbs: [list, watch] }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: lanternfall-nodes
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: lanternfall-nodes }
subjects:
  - { kind: ServiceAccount, name: controller, namespace: lanternfall }
