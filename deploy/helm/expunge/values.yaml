# See docs/operating/kubernetes.md.

image:
  # Required: the image that you have built from the Containerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# Required: a Secret with the keys secrets.json, token and worker_token. Nodes mount it at /etc/expunge/secrets.
secretName: ""
# Required: a Secret with the keys tls.crt, tls.key and ca.crt, as cert-manager writes them.
tlsSecretName: ""
clusterDomain: cluster.local
# An existing ServiceAccount for the nodes, such as one with a role for the bucket.
serviceAccountName: ""

# Required: one of the two.
ledgerArchive:
  # The keys of [cluster.ledger_archive].
  bucket: {}
  # A ReadWriteMany claim.
  claimName: ""

config:
  # TOML keys of [cluster], such as `replaced_volumes_are_destroyed = true`.
  clusterKeys: ""
  # Further TOML tables.
  tables: |
    [ensemble]
    shard_count = 64

nodes:
  # Lowering this with `helm upgrade` or `helm rollback` drains the surplus nodes first.
  count: 5
  # The first pods, which found the cluster: 3 or 5.
  seedCount: 5
  # Spreads the pods over the zones, and gives each node its zone. It needs the pods' label
  # topology.kubernetes.io/zone, which Kubernetes sets from 1.35 on.
  hasZones: true
  # Each pod needs a machine of its own. Otherwise one machine could hold all copies of an object.
  needsOwnMachine: true
  # "::" in a cluster with IPv6 pod addresses.
  listenAddress: 0.0.0.0
  resources:
    requests: { cpu: "4", memory: 8Gi }
    limits: { cpu: "4", memory: 8Gi }
  volume:
    size: 100Gi
    storageClassName: ""
    # "Delete" removes the volume of a drained node. Set it only if nothing but Helm changes the number of pods,
    # and no revision from before 0.9.0 with a lower count can be rolled back to.
    whenScaled: Retain
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

workers:
  # The number of pods without autoscaling.
  count: 0
  # The trainer slots of one pod.
  slots: 8
  resources:
    requests: { cpu: "8", memory: 8Gi }
    limits: { memory: 8Gi }
  nodeSelector: {}
  tolerations: []
  autoscaling:
    # A Prometheus that scrapes the nodes. Setting it creates a ScaledObject, which needs KEDA.
    prometheusUrl: ""
    # The labels of this cluster's series. The default selects the namespace.
    selector: ""
    maxCount: 16
