{{- define "gtflow.labels" -}}
app.kubernetes.io/name: gtflow
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "gtflow.serverLabels" -}}
{{ include "gtflow.labels" . }}
app.kubernetes.io/component: server
{{- end }}

{{- define "gtflow.workerLabels" -}}
{{ include "gtflow.labels" . }}
app.kubernetes.io/component: worker
{{- end }}

{{- define "gtflow.secretName" -}}
{{ .Values.secretName | default .Release.Name }}
{{- end }}

{{- define "gtflow.namespaceDomain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* A server's address is its pod's name, a dot, and this. */}}
{{- define "gtflow.addressSuffix" -}}
{{ .Release.Name }}-servers.{{ include "gtflow.namespaceDomain" . }}:{{ .Values.port }}
{{- end }}
