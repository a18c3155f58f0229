{{- $name := .Release.Name }}
{{- $domain := printf "%s-peers.%s.svc" $name .Release.Namespace }}
{{- $service := printf "%s.%s" $name .Release.Namespace }}
{{- $hosts := list $service (print $service ".svc") (print $service ".svc.cluster.local") (print "*." $domain ".cluster.local") }}
{{- $plain := eq (toString .Values.plainHttp) "true" }}
{{- if eq $plain (not (empty .Values.tlsSecret)) }}
{{- fail "Set one of these: tlsSecret=NAME, to serve HTTPS, or plainHttp=true, to send keys and the token in the clear" }}
{{- end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
spec:
  serviceName: {{ $name }}-peers
  replicas: {{ .Values.servers }}
  # No server is ready until most are running.
  podManagementPolicy: Parallel
  # Time for a restarted server to catch up, before the next is stopped.
  minReadySeconds: 60
  selector:
    matchLabels: {{- include "harbinger.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "harbinger.labels" . | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # Two servers on one machine would fail together.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "harbinger.labels" . | nindent 18 }}
      containers:
        - name: index
          image: {{ required "Name your image, with --set image=..." .Values.image | quote }}
          args:
            - index
            - --name=$(POD)
            - --data=/data/server
            - --credentials=/credentials
            - --address=$(POD).{{ $domain }}:7400
            - --http=0.0.0.0:8080
            {{- if not $plain }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- end }}
            - --threads={{ .Values.cores }}
            # At most three, so that adding servers does not restart the others.
            {{- range until (min 3 .Values.servers | int) }}
            - --seed={{ $name }}-{{ . }}={{ $name }}-{{ . }}.{{ $domain }}:7400
            {{- end }}
            {{- range .Values.options }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: JAVA_OPTS
              value: -Xmx{{ .Values.heap }}
            # These two are not options, so that the image of 0.4.0 can be put back.
            - name: HARBINGER_PLAIN_HTTP
              value: {{ quote $plain }}
            - name: HARBINGER_ALLOW_HOST
              value: {{ concat $hosts (default list .Values.hosts) | join "," | quote }}
            {{- if not $plain }}
            # For commands that are run in the pod.
            - name: HARBINGER_URL
              value: https://$(POD).{{ $domain }}:8080
            - name: HARBINGER_TRUST
              value: /tls/tls.crt
            {{- end }}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: http, containerPort: 8080}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ ternary "HTTP" "HTTPS" $plain }}}
            periodSeconds: 2
          resources:
            requests:
              cpu: {{ quote .Values.cores }}
              memory: {{ .Values.memory }}
            limits:
              memory: {{ .Values.memory }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: scratch, mountPath: /tmp}
            {{- if not $plain }}
            - {name: tls, mountPath: /tls, readOnly: true}
            {{- end }}
      volumes:
        {{- if not $plain }}
        - name: tls
          secret:
            secretName: {{ .Values.tlsSecret }}
            defaultMode: 0440
        {{- end }}
        - name: credentials
          secret:
            secretName: {{ .Values.credentialsSecret }}
            defaultMode: 0440
        - name: scratch
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.disk }}
