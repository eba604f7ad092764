{{- /* A StatefulSet's disks cannot be changed. So if they are to grow, a job goes before the upgrade.
It also serves a set that must stop rolling by itself, which Helm 4 cannot change either. */}}
{{- $sets := list }}
{{- if .Release.IsUpgrade }}{{ $sets = (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}{{ end }}
{{- $growing := dict }}
{{- range $set := $sets }}
{{- range $component := list "stitcher" "etcd" }}
{{- $labels := include "stitch.labels" (list $ $component) | fromYaml }}
{{- if deepEqual $labels (pick ($set.metadata.labels | default dict) "app.kubernetes.io/name" "app.kubernetes.io/instance" "app.kubernetes.io/component") }}
{{- $size := (first $set.spec.volumeClaimTemplates).spec.resources.requests.storage }}
{{- $had := mul (regexFind "[0-9]+" $size | atoi) (hasSuffix "Ti" $size | ternary 1024 1) }}
{{- $wanted := int64 (index $.Values $component).diskGiB }}
{{- if lt $wanted $had }}{{ fail (printf "%s.diskGiB is %d, and Kubernetes cannot shrink a disk" $component $had) }}{{ end }}
{{- $held := has $set.metadata.name (include "stitch.held" $ | splitList " ") }}
{{- if or (gt $wanted $had) (and $held $set.spec.updateStrategy.rollingUpdate) }}{{ $_ := set $growing $component $wanted }}{{ end }}
{{- end }}
{{- end }}
{{- end }}
{{- if $growing }}
{{- $hook := dict "helm.sh/hook" "pre-upgrade" "helm.sh/hook-delete-policy" "before-hook-creation,hook-succeeded" }}
{{- $rules := `[{apiGroups: [apps], resources: [statefulsets], verbs: [list, delete]}, {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [list, patch]}]` }}
{{ include "stitch.account" (list . "grow" "Role" $rules (merge (dict "helm.sh/hook-weight" "-1") $hook)) }}
{{- range $component, $size := $growing }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-grow-{{ $component }}
  annotations: {{ toJson $hook }}
spec:
  backoffLimit: 1
  template:
    spec:
      restartPolicy: Never
      {{- include "stitch.helper" (list $ "grow" (list "chart" "grow" (print "--release=" $.Release.Name) (print "--component=" $component) (print "--gib=" $size))) | nindent 6 }}
{{- end }}
{{- end }}
