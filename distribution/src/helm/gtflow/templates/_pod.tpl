{{/*
The part of a pod's specification that servers and workers share. The argument has "root", the
role's "values", and the role's node configuration as "settings".
*/}}
{{- define "gtflow.podSpec" -}}
{{- $chart := .root.Values -}}
{{- $settings := merge .settings (dict
  "node.id" "$(POD_NAME)"
  "machine" "$(NODE_NAME)"
  "zone" "$(ZONE)"
  "listen.host" "0.0.0.0"
  "data.directory" "/var/lib/gtflow/data"
  "tls" (toString $chart.tls)
  "drain.timeout.ms" (mul $chart.drainTimeoutSeconds 1000)) -}}
{{- range $key, $value := $chart.config }}
  {{- if or (hasKey $settings $key) (has $key (list "servers" "http.port" "kafka.port")) }}
    {{- fail (printf "config must not have the key %s, which the chart or the Secret sets" $key) }}
  {{- end }}
  {{- $_ := set $settings $key $value }}
{{- end -}}
terminationGracePeriodSeconds: {{ add $chart.drainTimeoutSeconds 15 }}
automountServiceAccountToken: false
enableServiceLinks: false
# As process 1, the start script would ignore a SIGTERM that arrives before the JVM runs.
shareProcessNamespace: true
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson $chart.imagePullSecrets }}
nodeSelector: {{ toJson .values.nodeSelector }}
tolerations: {{ toJson .values.tolerations }}
containers:
  - name: gtflow
    image: {{ required "image is required; docs/guides/kubernetes.md says how to build it" $chart.image | quote }}
    args:
      - node
      - --config=/etc/gtflow/node.properties
      {{- range $key, $value := $settings }}
      {{- /* Helm reads numbers as floats, which toString would print with an exponent. */}}
      - {{ printf "--set=%s=%s" $key (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
      {{- end }}
    env:
      - name: POD_NAME
        valueFrom: {fieldRef: {fieldPath: metadata.name}}
      - name: POD_IP
        valueFrom: {fieldRef: {fieldPath: status.podIP}}
      - name: NODE_NAME
        valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
      # Empty unless the API server copies the node's topology labels to its pods.
      - name: ZONE
        valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
      - {name: GTFLOW_CONFIG, value: /etc/gtflow/client.properties}
      - {name: XDG_STATE_HOME, value: /tmp/state}
      # A server's name is unknown until its pod has an IP address, which the JVM would cache for 10 s.
      - name: GTFLOW_JAVA_OPTIONS
        value: {{ printf "-Dsun.net.inetaddr.negative.ttl=1 %s" .values.javaOptions | trim | quote }}
    ports:
      - {name: gtflow, containerPort: {{ $chart.port }}}
      - {name: http, containerPort: {{ add $chart.port 1 }}}
      {{- if eq (get $settings "kafka.enabled") "true" }}
      - {name: kafka, containerPort: {{ add $chart.port 2 }}}
      {{- end }}
    # There is no liveness probe: /health fails on all nodes without a majority, which restarts
    # would not restore, and a node exits by itself when it cannot continue.
    readinessProbe:
      httpGet: {path: /health, port: http, scheme: {{ ternary "HTTPS" "HTTP" $chart.tls }}}
      periodSeconds: 3
      timeoutSeconds: 3
    resources:
      {{- $resources := dict "cpu" (toString .values.cpu) "memory" .values.memory }}
      requests: {{ toJson $resources }}
      limits: {{ toJson $resources }}
    securityContext:
      allowPrivilegeEscalation: false
      readOnlyRootFilesystem: true
      capabilities: {drop: [ALL]}
    volumeMounts:
      - {name: config, mountPath: /etc/gtflow, readOnly: true}
      - {name: data, mountPath: /var/lib/gtflow}
      - {name: temporary, mountPath: /tmp}
volumes:
  - name: config
    secret: {secretName: {{ include "gtflow.secretName" .root | quote }}, defaultMode: 0440}
  - {name: temporary, emptyDir: {}}
  {{- if eq .settings.role "worker" }}
  - {name: data, emptyDir: {}}
  {{- end }}
{{- end }}
