{{- define "harbinger.labels" -}}
app.kubernetes.io/name: harbinger
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}
