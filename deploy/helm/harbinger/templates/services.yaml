# For apps.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  selector: {{- include "harbinger.labels" . | nindent 4 }}
  ports:
    - {name: http, port: 8080, appProtocol: {{ if .Values.tlsSecret }}https{{ else }}http{{ end }}}
---
# Gives each server a lasting name. They must find one another before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "harbinger.labels" . | nindent 4 }}
  ports:
    - {name: peers, port: 7400}
