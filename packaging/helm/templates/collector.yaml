{{- define "stitch.enrol" -}}
{{- $root := index . 0 }}{{ $cluster := index . 1 }}{{ $name := index . 2 }}{{ $flag := index . 3 }}
        - name: {{ $name }}
          image: {{ include "stitch.image" $root }}
          args:
            - enrol
            - --cluster={{ $cluster }}
            - --certs=/certs
            - --host=$(NODE)
            - --output=/spool/certs
            - {{ $flag }}
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          resources: {{ toJson $root.Values.collector.resources }}
          securityContext: {{- include "stitch.confined" list | nindent 12 }}
          volumeMounts:
            - {name: spool, mountPath: /spool}
            - {name: certs, mountPath: /certs, readOnly: true}
{{- end -}}
{{- $role := list . "collector" -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-collector
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  # With no surge, two collectors never trace one node at once.
  updateStrategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}}
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
    spec:
      {{- include "stitch.pod" . | nindent 6 }}
      hostPID: true
      nodeSelector: {{ toJson .Values.collector.nodeSelector }}
      tolerations: {{ toJson .Values.collector.tolerations }}
      securityContext:
        runAsUser: 0  # Kubernetes gives capabilities to no other user.
        runAsGroup: 0
        seccompProfile: {type: RuntimeDefault}
        appArmorProfile: {type: Unconfined}  # The default hides other containers' binaries.
        {{- with .Values.collector.seLinuxOptions }}
        seLinuxOptions: {{ toJson . }}
        {{- end }}
      {{- $cluster := include "stitch.members" (list . "stitcher" 7400) }}
      {{- $enrol := .Values.collector.enrol | default false }}
      {{- if $enrol }}
      initContainers:
        {{- include "stitch.enrol" (list . $cluster "enrol" "--or-keep") }}
      {{- end }}
      containers:
        - name: collector
          image: {{ include "stitch.image" . }}
          args:
            - collect
            - --cluster={{ $cluster }}
            - --certs={{ ternary "/spool/certs" "/certs" $enrol }}
            - --host=$(NODE)
            - --spool=/spool
            {{- range .Values.collector.args }}
            - {{ quote . }}
            {{- end }}
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          resources: {{ toJson .Values.collector.resources }}
          securityContext: {{- include "stitch.confined" .Values.collector.capabilities | nindent 12 }}
          volumeMounts:
            - {name: spool, mountPath: /spool}
            {{- if not $enrol }}
            - {name: certs, mountPath: /certs, readOnly: true}
            {{- end }}
            - {name: pod-names, mountPath: /var/log/containers, readOnly: true}
        {{- if $enrol }}
        # The first container keeps an old certificate while no stitcher answers. This one renews it.
        {{- include "stitch.enrol" (list . $cluster "renew" "--stay") }}
        {{- end }}
      volumes:
        - {name: spool, hostPath: {path: {{ quote .Values.collector.spoolPath }}, type: DirectoryOrCreate}}
        # Only the names of the links there are read. The logs that they lead to are not mounted.
        - {name: pod-names, hostPath: {path: /var/log/containers, type: DirectoryOrCreate}}
        - {name: certs, secret: {secretName: {{ .Release.Name }}-{{ ternary "enrol" "collector" $enrol }}, defaultMode: 0400}}
