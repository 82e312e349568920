{{- $selector := include "expunge.selector" (list . "node") }}
{{- $nodes := .Values.nodes }}
{{- if or (not (has (int $nodes.seedCount) (list 3 5))) (lt (int $nodes.count) (int $nodes.seedCount)) }}
{{- fail "nodes.seedCount must be 3 or 5, and at most nodes.count" }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
data:
  expunge.toml: | {{- include "expunge.config" . | nindent 4 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name | quote }}
  annotations: { checksum/pod: {{ include "expunge.podChecksum" . | quote }} }
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ int $nodes.count }}
  # No node is ready until its peers run. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  # With the feature gate MaxUnavailableStatefulSet, this also pauses an update while another pod is down.
  updateStrategy: { type: RollingUpdate, rollingUpdate: { maxUnavailable: 1 } }
  persistentVolumeClaimRetentionPolicy: { whenDeleted: Retain, whenScaled: {{ $nodes.volume.whenScaled }} }
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
      annotations: {{ merge (dict "checksum/config" (include "expunge.config" . | sha256sum)) $nodes.podAnnotations | toJson }}
    spec:
      {{- include "expunge.podFields" . | nindent 6 }}
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      terminationGracePeriodSeconds: 65
      nodeSelector: {{ toJson $nodes.nodeSelector }}
      tolerations: {{ toJson $nodes.tolerations }}
      {{- if $nodes.needsOwnMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      {{- end }}
      {{- if $nodes.hasZones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      {{- end }}
      containers:
        - name: node
          {{- include "expunge.containerFields" . | nindent 10 }}
          args:
            - node
            - --config=/etc/expunge/config/expunge.toml
            - --data-directory=/var/lib/expunge/data
            - --name=$(POD_NAME)
            - --advertise-address=$(POD_NAME).{{ include "expunge.domain" . }}
            - {{ print "--listen-address=" $nodes.listenAddress | quote }}
            {{- if $nodes.hasZones }}
            - --zone=$(POD_ZONE)
            {{- end }}
            - --log-to-stdout
            - --json
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - name: POD_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          ports:
            - { name: gateway, containerPort: 8700 }
            - { name: predictor, containerPort: 8701 }
            - { name: grpc, containerPort: 8711 }
          # A pod has one readiness probe, so this one covers the predictor. It never gives up, because a restart
          # would not end a wait for peers.
          startupProbe:
            httpGet: { scheme: HTTPS, port: predictor, path: /health/ready }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1000000
          readinessProbe:
            httpGet: { scheme: HTTPS, port: gateway, path: /health/ready }
            periodSeconds: 2
            timeoutSeconds: 2
          # The supervisor restarts a dead gateway, so this fails only if the supervisor hangs too.
          livenessProbe:
            httpGet: { scheme: HTTPS, port: gateway, path: /health/live }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 12
          # Kubernetes removes the pod from the Service while it stops the container, so new connections still arrive.
          lifecycle:
            preStop: { exec: { command: [sleep, "5"] } }
          resources: {{ toJson $nodes.resources }}
          volumeMounts:
            - { name: data, mountPath: /var/lib/expunge }
            - { name: config, mountPath: /etc/expunge/config, readOnly: true }
            - { name: secrets, mountPath: /etc/expunge/secrets, readOnly: true }
            - { name: tls, mountPath: /etc/expunge/tls, readOnly: true }
            - { name: temporary, mountPath: /tmp }
            {{- if .Values.ledgerArchive.claimName }}
            - { name: archive, mountPath: /mnt/expunge-archive }
            {{- end }}
      volumes:
        - { name: config, configMap: { name: {{ .Release.Name | quote }} } }
        - name: secrets
          secret: { secretName: {{ required "set secretName" .Values.secretName | quote }}, defaultMode: 288 }
        - name: tls
          secret: { secretName: {{ required "set tlsSecretName" .Values.tlsSecretName | quote }}, defaultMode: 288 }
        - { name: temporary, emptyDir: {} }
        {{- with .Values.ledgerArchive.claimName }}
        - { name: archive, persistentVolumeClaim: { claimName: {{ quote . }} } }
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $nodes.volume.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: { requests: { storage: {{ $nodes.volume.size }} } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $selector | nindent 6 }}
