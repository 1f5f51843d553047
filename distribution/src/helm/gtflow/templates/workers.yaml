{{- $workers := .Values.workers }}
{{- $isAutoscaled := and (gt (int $workers.maxReplicas) (int $workers.replicas)) (not .Values.stopped) }}
# A StatefulSet, so that the successor of a killed pod takes over its node.id. With the random names
# of a Deployment, every such pod would remain in the cluster as a node that is down.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- include "gtflow.workerLabels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-workers
  {{- if not $isAutoscaled }}
  replicas: {{ ternary 0 $workers.replicas .Values.stopped }}
  {{- end }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "gtflow.workerLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "gtflow.workerLabels" . | nindent 8 }}
      annotations: {{ merge (dict "gtflow.dev/image" .Values.image) $workers.podAnnotations | toJson }}
    spec:
      {{- /* A worker's address may change, so it need not wait for DNS caches. */}}
      {{- $settings := dict
        "role" "worker"
        "address" (printf "$(POD_IP):%d" (int .Values.port))
        "kafka.enabled" "false"
        "remove.on.stop" "true" }}
      {{- include "gtflow.podSpec" (dict "root" . "values" $workers "settings" $settings) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "gtflow.workerLabels" . | nindent 14 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- include "gtflow.workerLabels" . | nindent 4 }}
spec:
  maxUnavailable: 25%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{- include "gtflow.workerLabels" . | nindent 6 }}
{{- if $isAutoscaled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ .Release.Name }}-worker
  labels: {{- include "gtflow.workerLabels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ .Release.Name }}-worker}
  minReplicas: {{ max 1 $workers.replicas }}
  maxReplicas: {{ $workers.maxReplicas }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $workers.targetCpuPercent }}}
{{- end }}
