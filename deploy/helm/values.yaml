# See docs/kubernetes.md. Give each release a namespace of its own.

image: "" # Required: your build of deploy/Dockerfile, with its tag.
imagePullSecrets: []
region: main # This release's.
existingSecret: "" # A Secret with the key SECRET. By default the chart makes one, and keeps it.
storageClass: "" # Its disks must sync quickly.

# For a fleet of several clusters: all of its regions, this one included. Give every release the same values but for
# `region`, and run deploy/join-regions.sh first. Each may also have any key of a fleet file's region, such as `geo`,
# `schedulers` or `max_pods`. By default those follow from `pods` and `scheduler`.
regions: []
#  - name: us-east
#    stores: [store-0.us-east.example] # Its store nodes, by names that resolve in every region. 1, 3 or 5 in all.
#    networks: [10.1.0.0/16] # Its pods' addresses, which the other regions' network policies admit.
#    kubernetes: { server: "https://us-east.example:6443" } # And any other key of a `--kubernetes` table.
# Every link between them, unless `fleet.links` lists it.
links: {} # Such as { rtt_ms: 80, reserved_gbps: 5, egress_usd_per_gb: 0.02 }.

# Where all but the engines run.
steady:
  # Keeps them off Nodes that AWS, GCP, Azure or Karpenter label as spot, and off `pods.spotNodes`. By default
  # true, but only a preference in a release that already runs without it.
  offSpot: null
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

tls:
  enabled: true # On every hop, the API's included. It cannot change while the release is installed.
  # A Secret whose tls.crt is self-signed, and names the API. By default the chart makes one, and keeps it.
  existingSecret: ""

# Required. Each has a `name`, and its `folder` in `modelVolume`. It may have its own `engine` settings, and any
# other key of a fleet file's `models`, such as `min_pods`.
models: []
# Any volume that many pods can read. It is mounted at /models.
modelVolume: {} # By default the claim named `models`.

# Any further keys of the fleet file, such as `tenants`, `aliases`, `objectives` and `sizing`.
fleet:
  boot_s: 300
  sizing: { preemptions_per_pod_hour: 0 }
  profiles:
    default: { engine: server, lanes: 1 } # Add what `lanternfall calibrate` prints.

# The pods that the controller starts and stops. Each is one vLLM and its agent.
pods:
  min: 2
  max: 8
  maxUnavailable: 1
  drainSeconds: 300 # How long a pod's streams have to move or finish, once it is evicted.
  # Gain: prefill and decode run apart, and streams move off a draining pod. Why off: vLLM needs a KV connector.
  # Turn on: once it has one. See journal/moving-streams-on-vllm.md.
  handOff: false # Whether `engine.args` give vLLM a KV connector.
  # The kinds of pod, as a fleet file's `regions.pools`, unless a region lists its own. Each may have `engine`
  # settings, which replace the model's, except that `args` are added.
  pools: []
  #  - { name: own, market: reserved, pods: 4, profile: h100, engine: { nodeSelector: { gpu: h100 } } }
  spotNodes: {} # Node selectors.
  onDemandNodes: {}
  # The taints that mean that a Node is being taken back. By default Karpenter's, GKE's and those of AWS's node
  # termination handler. With [] no Node is read, and the release needs no ClusterRole.
  noticeTaints: null
  noticeSeconds: null # How long such a Node's pods have. By default 30. AWS gives 120, and GKE 15.
  # Gain: each agent reads its own machine's notice, with no taint. Why off: pods may be barred from the metadata
  # service. Turn on: where nothing taints a Node, as on AKS. See journal/real-notices-and-prices.md.
  notices: "" # aws, gcp or azure.
  noticesUrl: "" # By default that cloud's usual address.
  priceCommand: "" # Prints the spot price of one pod and hour. It runs in `image`, which has no cloud's CLI.
  resources: # The agent's.
    requests: { cpu: 500m, memory: 512Mi }
    limits: { memory: 2Gi }

engine:
  image: vllm/vllm-openai:v0.32.0
  command: [python3, -m, vllm.entrypoints.openai.api_server]
  args: [] # Data-parallel ranks are refused, so run more pods instead.
  env: {}
  plugin: true # Puts lanternfall-vllm, from `image`, on PYTHONPATH. If vLLM's image sets that, repeat it in `env`.
  # Gain: KV cache can cross regions. Why off: it takes that much of the pod's memory.
  # Turn on: with `regions` and `fleet.kv_crosses_regions`. See journal/the-shelf.md.
  shelfGB: 0
  device: gpu
  resources:
    limits: { nvidia.com/gpu: 1 }
  nodeSelector: {}
  tolerations:
    - { key: nvidia.com/gpu, operator: Exists, effect: NoSchedule }

# With a selector, the release serves from vLLM pods that you run. It then has no controller, and starts no engine.
discovery:
  # Gain: engines that you already run are served. Why off: the chart then sizes nothing. Turn on: if something
  # else starts your engines. See journal/a-helm-chart.md.
  selector: {} # Of each model's folder, only the .json and .jinja files are then needed.
  namespace: "" # By default the release's.
  url: http://{host}:8000
  keySecret: {} # The engines' `--api-key`, as the `name` and `key` of a Secret in the release's namespace.
  replicas: 2
  resources: # For all of one replica's agents.
    requests: { cpu: "1", memory: 1Gi }

scheduler:
  replicas: 3 # For more than 288 pods, four for each cell. See docs/cells.md.
  drainSeconds: 300 # How long its streams have to finish.
  storage: 5Gi
  resources: # No CPU limit: a throttled scheduler stalls every stream that it has.
    requests: { cpu: "1", memory: 1Gi }
    limits: { memory: 16Gi }

gate: # Only a fleet of several regions has gates.
  storage: 5Gi
  resources:
    requests: { cpu: 250m, memory: 256Mi }
    limits: { memory: 4Gi } # A large fleet's settlers take up to 3 GB of it.

controller:
  replicas: 2 # In the whole fleet. Of several regions, the first ones have one each.
  sizer: dpp
  storage: 5Gi
  resources:
    requests: { cpu: 250m, memory: 256Mi }
    limits: { memory: 4Gi } # A large fleet's settlers take up to 3 GB of it.

store:
  replicas: 3 # 1, 3 or 5. It cannot change later. With `regions`, their `stores` take its place.
  storage: 100Gi
  # Gain: the store can be restored after the loss of every disk. Why off: it needs a bucket. Turn on: wherever
  # usage is billed. See journal/archiving-the-store.md.
  archive: "" # A bucket's URL. Each node copies its archive to a folder of its own there.
  envFrom: [] # For that bucket's credentials.
  resources:
    requests: { cpu: "1", memory: 1Gi }
    limits: { memory: 4Gi }

# Who else may reach every node's HTTP port, as peers of a NetworkPolicy. The API is open to all.
monitors:
  - namespaceSelector: { matchLabels: { kubernetes.io/metadata.name: monitoring } }
