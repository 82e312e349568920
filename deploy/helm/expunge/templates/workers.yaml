{{- $workers := .Values.workers }}
{{- $selector := include "expunge.selector" (list . "worker") }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-workers
spec:
  {{- if not $workers.autoscaling.prometheusUrl }}
  replicas: {{ int $workers.count }}
  {{- end }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- $selector | nindent 8 }}
    spec:
      {{- include "expunge.podFields" . | nindent 6 }}
      nodeSelector: {{ toJson $workers.nodeSelector }}
      tolerations: {{ toJson $workers.tolerations }}
      containers:
        - name: worker
          args: [worker, "--slots={{ int $workers.slots }}", --json]
          {{- include "expunge.clientFields" . | nindent 10 }}
          resources: {{ toJson $workers.resources }}
      volumes: {{- include "expunge.clientVolumes" (list . "worker_token") | nindent 8 }}
{{- with $workers.autoscaling }}
{{- if .prometheusUrl }}
{{- $labels := .selector | default (printf "namespace=%q" $.Release.Namespace) }}
---
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ $.Release.Name }}-workers
spec:
  scaleTargetRef: { name: {{ $.Release.Name }}-workers }
  minReplicaCount: 0
  maxReplicaCount: {{ int .maxCount }}
  pollingInterval: 5
  # The autoscaler does not know which worker is busy.
  cooldownPeriod: 60
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        scaleDown: { stabilizationWindowSeconds: 60 }
        # The default at most doubles the pods in 15 s, and a wave needs them at once.
        scaleUp:
          policies: [{ type: Pods, value: {{ int .maxCount }}, periodSeconds: 15 }]
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ quote .prometheusUrl }}
        threshold: "{{ int $workers.slots }}"
        query: {{ printf "clamp_min(max(expunge_desired_trainer_slots{%s}) - sum(max by (node) (expunge_node_trainers{%s})), 0)" $labels $labels | quote }}
{{- end }}
{{- end }}
