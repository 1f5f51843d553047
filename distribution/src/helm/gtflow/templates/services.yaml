# Gives each server its fixed host name.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-servers
  labels: {{- include "gtflow.serverLabels" . | nindent 4 }}
spec:
  clusterIP: None
  # Servers must reach each other to become ready, and while they drain.
  publishNotReadyAddresses: true
  selector: {{- include "gtflow.serverLabels" . | nindent 4 }}
  ports:
    - {name: gtflow, port: {{ .Values.port }}}
---
# The ready servers, for HTTP clients and for the first contact of Kafka producers.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "gtflow.serverLabels" . | nindent 4 }}
spec:
  selector: {{- include "gtflow.serverLabels" . | nindent 4 }}
  ports:
    - {name: http, port: {{ add .Values.port 1 }}}
    {{- if .Values.kafka }}
    - {name: kafka, port: {{ add .Values.port 2 }}}
    {{- end }}
