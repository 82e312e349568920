{{- $current := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name }}
{{- $checksum := include "expunge.podChecksum" . }}
{{- $restarts := and $current (ne ($current | dig "metadata" "annotations" "checksum/pod" "") $checksum) }}
{{- /* A rollback runs the hook that was rendered with its target revision, which cannot know the state then. */}}
{{- $hooks := dict "pre-rollback" true }}
{{- if or $restarts (gt ($current | dig "spec" "replicas" 0 | int) (int .Values.nodes.count)) }}
{{- $_ := set $hooks "pre-upgrade" $restarts }}
{{- end }}
{{- range $hook, $restartsPods := $hooks }}
{{- with $ }}
---
# If this fails, Helm stops, and no pod is deleted.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-drain
  annotations:
    helm.sh/hook: {{ $hook }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    metadata:
      labels: {{- include "expunge.selector" (list . "drain") | nindent 8 }}
    spec:
      {{- include "expunge.podFields" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: prepare-rollout
          args:
            - prepare-rollout
            - {{ .Release.Name | quote }}
            - --node-count={{ int .Values.nodes.count }}
            {{- if not $restartsPods }}
            - --no-restarts
            {{- end }}
          {{- include "expunge.clientFields" . | nindent 10 }}
      volumes: {{- include "expunge.clientVolumes" (list . "token") | nindent 8 }}
{{- end }}
{{- end }}
