{{/* The argument is a list of the root context and the component. */}}
{{- define "expunge.selector" -}}
app.kubernetes.io/name: expunge
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "expunge.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "expunge.seeds" -}}
{{- $seeds := list }}
{{- range until (int .Values.nodes.seedCount) }}
{{- $seeds = append $seeds (printf "%s-%d.%s" $.Release.Name . (include "expunge.domain" $)) }}
{{- end }}
{{- toJson $seeds }}
{{- end }}

{{- define "expunge.config" -}}
[cluster]
seeds = {{ include "expunge.seeds" . }}
secrets_file = "/etc/expunge/secrets/secrets.json"
{{- if eq (empty .Values.ledgerArchive.claimName) (empty .Values.ledgerArchive.bucket) }}
{{- fail "set exactly one of ledgerArchive.bucket and ledgerArchive.claimName" }}
{{- else if .Values.ledgerArchive.claimName }}
ledger_archive = "/mnt/expunge-archive"
{{- end }}
{{ .Values.config.clusterKeys }}
{{- with .Values.ledgerArchive.bucket }}

[cluster.ledger_archive]
{{- range $key, $value := . }}
{{ $key }} = {{ toString $value | toJson }}
{{- end }}
{{- end }}

[cluster.tls]
ca_file = "/etc/expunge/tls/ca.crt"
certificate_file = "/etc/expunge/tls/tls.crt"
key_file = "/etc/expunge/tls/tls.key"

{{ .Values.config.tables }}
{{- end }}

{{/* Changes whenever the nodes' pods restart. */}}
{{- define "expunge.podChecksum" -}}
{{- $values := pick .Values "image" "secretName" "tlsSecretName" "serviceAccountName" "ledgerArchive" }}
{{- $nodes := omit .Values.nodes "count" "volume" }}
{{- list $values $nodes (include "expunge.config" .) .Chart.Version .Chart.AppVersion | toJson | sha256sum }}
{{- end }}

{{- define "expunge.podFields" -}}
enableServiceLinks: false
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
securityContext:
  runAsNonRoot: true
  runAsUser: 8700
  runAsGroup: 8700
  fsGroup: 8700
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "expunge.containerFields" -}}
image: "{{ required "set image.repository" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{- define "expunge.clientFields" -}}
{{- $urls := list }}
{{- range include "expunge.seeds" . | fromJsonArray }}
{{- $urls = append $urls (printf "https://%s:8700" .) }}
{{- end }}
{{- include "expunge.containerFields" . }}
env:
  - { name: EXPUNGE_GATEWAY_URLS, value: {{ join "," $urls | quote }} }
  - { name: EXPUNGE_CA_FILE, value: /etc/expunge/tls/ca.crt }
  - { name: EXPUNGE_TOKEN_FILE, value: /etc/expunge/secrets/token }
volumeMounts:
  - { name: token, mountPath: /etc/expunge/secrets, readOnly: true }
  - { name: authority, mountPath: /etc/expunge/tls, readOnly: true }
  - { name: temporary, mountPath: /tmp }
{{- end }}

{{/* The argument is a list of the root context and the token's key in the Secret. */}}
{{- define "expunge.clientVolumes" -}}
- name: token
  secret:
    secretName: {{ (first .).Values.secretName | quote }}
    items: [{ key: {{ last . }}, path: token }]
    defaultMode: 288
- name: authority
  secret:
    secretName: {{ (first .).Values.tlsSecretName | quote }}
    items: [{ key: ca.crt, path: ca.crt }]
- { name: temporary, emptyDir: {} }
{{- end }}
