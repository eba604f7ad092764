{{- $secret := printf "%s-retire-token" .Release.Name -}}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $secret }}
data:
  # Without `lookup`, as under `helm template`, it is new each time. Those who use it read it anew.
  token: {{ lookup "v1" "Secret" .Release.Namespace $secret | dig "data" "token" (randAlphaNum 32 | b64enc) }}
{{- if dig "enabled" true (.Values.watcher | default dict) }}
{{- $role := list . "watcher" }}
{{- $arguments := list "watcher" (print "--pool=" (include "stitch.pool" .)) (printf "--stitchers=%s.%s.svc:7500" .Release.Name .Release.Namespace) "--ca-file=/access/ca.pem" "--retire-token-file=/access/token" }}
---
{{ include "stitch.account" (list . "watcher" "ClusterRole" `[{apiGroups: [""], resources: [nodes], verbs: [get]}]` dict) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-watcher
  labels: {{ include "stitch.labels" $role }}
spec:
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
    spec:
      {{- include "stitch.helper" (append $role $arguments) | nindent 6 }}
          volumeMounts: [{name: access, mountPath: /access, readOnly: true}]
      volumes:
        - name: access
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: {{ $secret }}}
              - secret: {name: {{ .Release.Name }}-stitcher, items: [{key: ca.pem, path: ca.pem}]}
{{- end }}
