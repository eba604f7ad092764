{{- /* `helm upgrade --reuse-values` gives an earlier release's defaults, so newer values may be absent. */}}
{{- define "stitch.image" -}}
{{ required "set image.repository to where you pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{/* These take (list ROOT ROLE). */}}
{{- define "stitch.labels" -}}
{app.kubernetes.io/name: stitch, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{- define "stitch.domain" -}}
{{ (first .).Release.Name }}-{{ last . }}.{{ (first .).Release.Namespace }}.svc
{{- end }}

{{/* The name of a StatefulSet. Takes (list ROOT ROLE ZONE), where ZONE may be empty. */}}
{{- define "stitch.set" -}}
{{ (first .).Release.Name }}-{{ index . 1 }}{{ with last . }}-{{ regexReplaceAll "[._]" (lower .) "-" }}{{ end }}
{{- end }}

{{/* Sets of stitchers would roll side by side. So only the first does. These wait for the roller. */}}
{{- define "stitch.held" -}}
{{- $names := list }}
{{- range $zone, $replicas := set (deepCopy (.Values.stitcher.zones | default dict)) "" .Values.stitcher.replicas }}
{{- if int $replicas }}{{ $names = append $names (include "stitch.set" (list $ "stitcher" $zone)) }}{{ end }}
{{- end }}
{{- rest $names | join " " }}
{{- end }}

{{- define "stitch.etcd" -}}
{{- $all := list }}
{{- range $i := until (int .Values.etcd.replicas) }}
{{- $all = append $all (printf "%s-etcd-%d.%s:2379" $.Release.Name $i (include "stitch.domain" (list $ "etcd"))) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{/* Two names that stay as stitchers come and go: of those that are ready, and of all. */}}
{{- define "stitch.cluster" -}}
{{ .Release.Name }}-ingest.{{ .Release.Namespace }}.svc:7400,{{ include "stitch.domain" (list . "stitcher") }}:7400
{{- end }}

{{- define "stitch.pool" -}}
{{ .Release.Namespace }}/{{ .Release.Name }}
{{- end }}

{{/* Pods must find each other before they are ready. Takes (list ROOT ROLE PORT). */}}
{{- define "stitch.headless" -}}
{{- $role := slice . 0 2 -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ (first .).Release.Name }}-{{ index . 1 }}
  labels: {{ include "stitch.labels" $role }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "stitch.labels" $role }}
  ports: [{name: calls, port: {{ last . }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ (first .).Release.Name }}-{{ index . 1 }}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
{{- end }}

{{- define "stitch.pod" -}}
enableServiceLinks: false  {{- /* Their variables begin with STITCH_, as settings do. */}}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
{{- end }}

{{/* A pod with no rights on its node. */}}
{{- define "stitch.plain" -}}
{{ include "stitch.pod" . }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The same, away from its like. Takes (list ROOT ROLE). */}}
{{- define "stitch.server" -}}
{{ include "stitch.plain" (first .) }}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: topology.kubernetes.io/zone
    whenUnsatisfiable: ScheduleAnyway
    labelSelector: {matchLabels: {{ include "stitch.labels" . }}}
affinity:
  podAntiAffinity:
    preferredDuringSchedulingIgnoredDuringExecution:
      - weight: 100
        podAffinityTerm:
          topologyKey: kubernetes.io/hostname
          labelSelector: {matchLabels: {{ include "stitch.labels" . }}}
{{- end }}

{{- define "stitch.confined" -}}
allowPrivilegeEscalation: false
readOnlyRootFilesystem: true
capabilities: {drop: [ALL], add: {{ toJson . }}}
{{- end }}

{{/* Takes (list ROOT GIBIBYTES). */}}
{{- define "stitch.disk" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    resources: {requests: {storage: {{ last . }}Gi}}
    {{- with (first .).Values.storageClass }}
    storageClassName: {{ . }}
    {{- end }}
{{- end }}

{{/* A role's service account. Takes (list ROOT ROLE KIND RULES ANNOTATIONS). KIND is Role or ClusterRole. */}}
{{- define "stitch.account" -}}
{{- $release := (first .).Release }}{{ $kind := index . 2 }}
{{- $account := dict "name" (printf "%s-%s" $release.Name (index . 1)) "annotations" (last .) }}
{{- $role := deepCopy $account }}
{{- if eq $kind "ClusterRole" }}{{ $_ := set $role "name" (printf "%s:%s" $release.Namespace $account.name) }}{{ end -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{ toJson $account }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata: {{ toJson $role }}
rules: {{ index . 3 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata: {{ toJson $role }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ quote $role.name }}}
subjects: [{kind: ServiceAccount, name: {{ $account.name }}, namespace: {{ quote $release.Namespace }}}]
{{- end }}

{{/* A pod that runs one small command with its role's account. Takes (list ROOT ROLE ARGUMENTS). */}}
{{- define "stitch.helper" -}}
{{ include "stitch.plain" (first .) }}
serviceAccountName: {{ (first .).Release.Name }}-{{ index . 1 }}
nodeSelector: {{ merge (dict "kubernetes.io/os" "linux") ((first .).Values.stitcher.nodeSelector | default dict) | toJson }}
containers:
  - name: {{ index . 1 }}
    image: {{ include "stitch.image" (first .) }}
    args: {{ toJson (last .) }}
    resources: {requests: {cpu: 10m, memory: 32Mi}}
    securityContext: {{- include "stitch.confined" list | nindent 6 }}
{{- end }}
