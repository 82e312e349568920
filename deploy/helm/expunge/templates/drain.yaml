{{- $currentCount := lookup "apps/v1" "StatefulSet" .Release.Namespace .Release.Name | dig "spec" "replicas" 0 | int }}
{{- $count := int .Values.nodes.count }}
{{- if gt $currentCount $count }}
# If this fails, the upgrade stops, and no pod is deleted.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-drain
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  template:
    metadata:
      labels: {{- include "expunge.selector" (list . "drain") | nindent 8 }}
    spec:
      {{- include "expunge.podFields" . | nindent 6 }}
      restartPolicy: OnFailure
      # Init containers run in turn. The highest ordinal is first, as the StatefulSet deletes them.
      initContainers:
        {{- range untilStep (sub $currentCount 1 | int) (sub $count 1 | int) -1 }}
        - name: drain-{{ . }}
          args: [drain, "{{ $.Release.Name }}-{{ . }}"]
          {{- include "expunge.clientFields" $ | nindent 10 }}
        {{- end }}
      containers:
        - name: status
          args: [status]
          {{- include "expunge.clientFields" . | nindent 10 }}
      volumes: {{- include "expunge.clientVolumes" (list . "token") | nindent 8 }}
{{- end }}
