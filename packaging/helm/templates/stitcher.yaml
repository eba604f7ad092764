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
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-ingest
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {{ include "stitch.labels" $role }}
  ports: [{name: calls, port: 7400}]
---
{{ include "stitch.account" (list . "stitcher" "Role" "[{apiGroups: [apps], resources: [statefulsets], verbs: [list]}]" dict) }}
{{- /* One set for each zone that is named, and one that runs anywhere. */}}
{{- $held := include "stitch.held" . }}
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
  {{- if has (include "stitch.set" (append $role $zone)) (splitList " " $held) }}
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  {{- else }}
  updateStrategy: {type: RollingUpdate}
  {{- end }}
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    metadata:
      labels: {{ toJson $labels }}
      annotations: {{ toJson .Values.stitcher.podAnnotations }}
    spec:
      {{- include "stitch.server" $role | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-stitcher
      terminationGracePeriodSeconds: 3600  # For a drain. Otherwise it ends at once.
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
            - --etcd={{ include "stitch.etcd" . }}
            - --http=0.0.0.0:7500
            - --token-file=/token/token
            - --retire-token-file=/retire/token
            - --rejoin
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
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            periodSeconds: 2
            failureThreshold: 300
            terminationGracePeriodSeconds: 30
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
            terminationGracePeriodSeconds: 30
          # A pod that is scaled away hands over its data first.
          lifecycle:
            preStop:
              exec:
                command:
                  - stitch
                  - chart
                  - leave
                  - --release={{ .Release.Name }}
                  - --domain={{ include "stitch.domain" $role }}:7400
                  - --cluster=127.0.0.1:7400
                  - --certs=/certs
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
            - {name: retire, mountPath: /retire, readOnly: true}
      volumes:
        - {name: retire, secret: {secretName: {{ .Release.Name }}-retire-token, defaultMode: 0440}}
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
{{- if $held }}
{{- $role := list . "roller" }}
{{- $rules := `[{apiGroups: [apps], resources: [statefulsets], verbs: [list]}, {apiGroups: [""], resources: [pods], verbs: [list]}, {apiGroups: [""], resources: [pods/eviction], verbs: [create]}]` }}
---
{{ include "stitch.account" (list . "roller" "Role" $rules dict) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-roller
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
    spec: {{- include "stitch.helper" (append $role (list "chart" "roll" (print "--release=" .Release.Name))) | nindent 6 }}
{{- end }}
