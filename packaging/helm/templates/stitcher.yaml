{{- $role := list . "stitcher" -}}
{{ include "stitch.headless" (list . "stitcher" 7400) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {{ include "stitch.labels" $role }}
  ports: [{name: https, port: 7500}]
{{- /* One set for each zone that is named, and one that runs anywhere. */}}
{{- range $zone, $replicas := set (deepCopy (.Values.stitcher.zones | default dict)) "" .Values.stitcher.replicas }}
{{- with $ }}
{{- $labels := include "stitch.labels" $role | fromYaml }}
{{- $nodes := deepCopy (.Values.stitcher.nodeSelector | default dict) }}
{{- if $zone }}
{{- $_ := set $labels "topology.kubernetes.io/zone" $zone }}
{{- $_ = set $nodes "topology.kubernetes.io/zone" $zone }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "stitch.set" (append $role $zone) }}
  labels: {{ include "stitch.labels" $role }}
spec:
  serviceName: {{ .Release.Name }}-stitcher
  replicas: {{ $replicas }}
  podManagementPolicy: Parallel
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    metadata:
      labels: {{ toJson $labels }}
      annotations: {{ toJson .Values.stitcher.podAnnotations }}
    spec:
      {{- include "stitch.server" $role | nindent 6 }}
      nodeSelector: {{ toJson $nodes }}
      containers:
        - name: stitcher
          image: {{ include "stitch.image" . }}
          args:
            - serve
            - --data=/data/stitch
            - --certs=/certs
            - --listen=0.0.0.0:7400
            - --advertise=$(POD).{{ include "stitch.domain" $role }}:7400
            - --etcd={{ include "stitch.members" (list . "etcd" 2379) }}
            - --http=0.0.0.0:7500
            - --token-file=/token/token
            - --memory={{ int .Values.stitcher.memoryMiB }}M
            {{- /* The file system needs room of its own. */}}
            - --disk={{ mul .Values.stitcher.diskGiB 900 }}M
            {{- range .Values.stitcher.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # From 1.35 on, Kubernetes gives every pod this label of its node.
            - {name: STITCH_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports: [{name: calls, containerPort: 7400}, {name: https, containerPort: 7500}]
          startupProbe: {httpGet: {scheme: HTTPS, port: https, path: /healthz}, periodSeconds: 2, failureThreshold: 300}
          livenessProbe: {httpGet: {scheme: HTTPS, port: https, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
          # In a rolling update, the next one stops only when everything has its copies again.
          readinessProbe: {httpGet: {scheme: HTTPS, port: https, path: "/readyz?repaired=true"}, timeoutSeconds: 5}
          resources:
            requests: {cpu: {{ .Values.stitcher.cpu }}, memory: {{ int .Values.stitcher.memoryMiB }}Mi}
            limits: {memory: {{ int .Values.stitcher.memoryMiB }}Mi}
          securityContext: {{- include "stitch.confined" list | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: token, mountPath: /token, readOnly: true}
      volumes:
        - {name: token, secret: {secretName: {{ .Release.Name }}-token, defaultMode: 0440}}
        - name: certs
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ .Release.Name }}-stitcher}
              - secret:
                  name: {{ .Release.Name }}-stitcher-etcd
                  items:
                    {{- range list "ca.pem" "cert.pem" "key.pem" }}
                    - {key: {{ . }}, path: etcd/{{ . }}}
                    {{- end }}
  volumeClaimTemplates: {{- include "stitch.disk" (list . .Values.stitcher.diskGiB) | nindent 4 }}
{{- end }}
{{- end }}
