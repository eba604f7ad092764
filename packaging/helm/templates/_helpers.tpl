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

{{/* The addresses of a role's pods. Takes (list ROOT ROLE PORT). */}}
{{- define "stitch.members" -}}
{{- $root := first . }}{{ $role := index . 1 }}{{ $port := last . }}
{{- $values := index $root.Values $role }}
{{- $all := list }}
{{- range $zone, $count := merge (dict "" $values.replicas) ($values.zones | default dict) }}
{{- range $i := until (int $count) }}
{{- $all = append $all (printf "%s-%d.%s:%d" (include "stitch.set" (list $root $role $zone)) $i (include "stitch.domain" (list $root $role)) $port) }}
{{- end }}
{{- end }}
{{- join "," $all }}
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
automountServiceAccountToken: false
enableServiceLinks: false  {{- /* Their variables begin with STITCH_, as settings do. */}}
imagePullSecrets: {{ toJson .Values.image.pullSecrets }}
{{- end }}

{{/* A pod with no rights, away from its like. Takes (list ROOT ROLE). */}}
{{- define "stitch.server" -}}
{{ include "stitch.pod" (first .) }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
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
