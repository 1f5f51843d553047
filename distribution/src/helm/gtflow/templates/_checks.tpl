{{/* Refuses changes that would stall the installed cluster. "helm template" cannot see that cluster. */}}
{{- define "gtflow.checkUpgrade" -}}
{{- if gt (len .Release.Name) 45 }}
  {{- fail "the release name must have at most 45 characters, since pod labels contain it" }}
{{- end }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-server") }}
  {{- $suffix := get .metadata.annotations "gtflow.dev/address-suffix" }}
  {{- if ne $suffix (include "gtflow.addressSuffix" $) }}
    {{- fail (printf "port and clusterDomain cannot change: the volumes belong to addresses that end in %s" $suffix) }}
  {{- end }}
  {{- $serverCount := get .metadata.annotations "gtflow.dev/server-count" | int }}
  {{- if and (lt (int $.Values.servers.replicas) $serverCount) (not $.Values.allowServerRemoval) }}
    {{- fail (printf "servers.replicas is below %d: run \"gtflow cluster remove\" for the last servers, then set allowServerRemoval=true" $serverCount) }}
  {{- end }}
{{- end }}
{{- if not (or .Values.stopped .Values.allowRollingUpgrade) }}
  {{- range (lookup "v1" "Pod" .Release.Namespace "").items }}
    {{- /* An annotation, because admission controllers may rewrite a container's image. */}}
    {{- $image := dig "annotations" "gtflow.dev/image" $.Values.image .metadata }}
    {{- if and (eq (dig "labels" "app.kubernetes.io/instance" "" .metadata) $.Release.Name) (ne $image $.Values.image) }}
      {{- fail (printf "pod %s runs the image %s: set stopped=true, and wait until all pods are gone" .metadata.name $image) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- end }}
