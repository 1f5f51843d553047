{{- include "gtflow.checkUpgrade" . -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- include "gtflow.serverLabels" . | nindent 4 }}
  annotations:
    gtflow.dev/address-suffix: {{ include "gtflow.addressSuffix" . | quote }}
    gtflow.dev/server-count: {{ .Values.servers.replicas | quote }}
spec:
  serviceName: {{ .Release.Name }}-servers
  replicas: {{ ternary 0 .Values.servers.replicas .Values.stopped }}
  # No server is ready before a majority runs.
  podManagementPolicy: Parallel
  # Time for a restarted server to get the shards that it missed, before the next one restarts.
  minReadySeconds: 30
  selector:
    matchLabels: {{- include "gtflow.serverLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "gtflow.serverLabels" . | nindent 8 }}
      annotations: {{ merge (dict "gtflow.dev/image" .Values.image) .Values.servers.podAnnotations | toJson }}
    spec:
      {{- $settings := dict
        "role" "server"
        "address" (print "$(POD_NAME)." (include "gtflow.addressSuffix" .))
        "kafka.enabled" (toString .Values.kafka) }}
      {{- include "gtflow.podSpec" (dict "root" . "values" .Values.servers "settings" $settings) | nindent 6 }}
      {{- if .Values.servers.onePerNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "gtflow.serverLabels" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          {{- if .Values.minZones }}
          minDomains: {{ .Values.minZones }}
          whenUnsatisfiable: DoNotSchedule
          {{- else }}
          whenUnsatisfiable: ScheduleAnyway
          {{- end }}
          labelSelector:
            matchLabels: {{- include "gtflow.serverLabels" . | nindent 14 }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.servers.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.servers.storage }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- include "gtflow.serverLabels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "gtflow.serverLabels" . | nindent 6 }}
