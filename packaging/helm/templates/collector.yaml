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
          resources: {requests: {cpu: 10m, memory: 32Mi}, limits: {{ toJson $root.Values.collector.resources.limits }}}
          securityContext: {{- include "stitch.confined" list | nindent 12 }}
          volumeMounts:
            - {name: spool, mountPath: /spool}
            - {name: certs, mountPath: /certs, readOnly: true}
{{- end -}}
{{- $role := list . "collector" -}}
{{- $priority := dig "priorityClassName" "system-node-critical" .Values.collector }}
{{- if and (hasPrefix "system-" $priority) (contains "-gke" .Capabilities.KubeVersion.Version) }}
# GKE admits such pods only to a namespace that has a quota for them.
apiVersion: v1
kind: ResourceQuota
metadata:
  name: {{ .Release.Name }}-collector
spec:
  hard: {pods: 100k}
  scopeSelector: {matchExpressions: [{scopeName: PriorityClass, operator: In, values: [{{ $priority }}]}]}
---
{{- end }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-collector
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  # With no surge, two collectors never trace one node at once.
  updateStrategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}}
  minReadySeconds: 10  # A release that fails soon after its start goes no further.
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
      # It must see the requests that are served while its node is drained.
      annotations: {cluster-autoscaler.kubernetes.io/enable-ds-eviction: "false"}
    spec:
      {{- include "stitch.pod" . | nindent 6 }}
      automountServiceAccountToken: false
      hostPID: true
      priorityClassName: {{ quote $priority }}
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
      {{- $cluster := include "stitch.cluster" . }}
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
            - --pool={{ include "stitch.pool" . }}
            {{- if not .Values.collector.traceKubernetes }}
            {{- range splitList " " "kubelet kube-apiserver kube-controller-manager kube-scheduler kube-proxy containerd* runc memfd:runc* crun crio dockerd cri-dockerd k3s* rke2* systemd systemd-* dbus dbus-broker" }}
            - --agent={{ . }}
            {{- end }}
            {{- end }}
            {{- range .Values.collector.args }}
            - {{ quote . }}
            {{- end }}
          env: [{name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
          # One that stops tracing ends, so its start is all that needs a probe.
          startupProbe:
            exec: {command: [stitch, ready, --spool=/spool]}
            periodSeconds: 3
            timeoutSeconds: 10
            failureThreshold: 200
          resources: {{ toJson .Values.collector.resources }}
          {{- $rights := .Values.collector.capabilities }}
          {{- if has "LEASE" $rights }}{{/* These have taken its place in the default. */}}
          {{- $rights = concat (without $rights "LEASE") (list "DAC_READ_SEARCH" "SYS_CHROOT") | uniq }}
          {{- end }}
          securityContext: {{- include "stitch.confined" $rights | nindent 12 }}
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
