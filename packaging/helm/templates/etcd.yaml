{{- $role := list . "etcd" -}}
{{ include "stitch.headless" (list . "etcd" 2379) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-etcd
  labels: {{ include "stitch.labels" $role }}
spec:
  serviceName: {{ .Release.Name }}-etcd
  replicas: {{ .Values.etcd.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 15  # A member listens a little before it has caught up.
  selector: {matchLabels: {{ include "stitch.labels" $role }}}
  template:
    metadata:
      labels: {{ include "stitch.labels" $role }}
    spec:
      {{- include "stitch.server" $role | nindent 6 }}
      containers:
        - name: etcd
          image: {{ include "stitch.image" . }}
          args:
            - etcd
            - --data=/data/etcd
            - --certs=/certs
            - --listen=$(POD).{{ include "stitch.domain" $role }}:2379
            - --members={{ include "stitch.members" (list . "etcd" 2379) }}
            {{- if ternary .Release.IsInstall .Values.etcd.bootstrap (kindIs "invalid" .Values.etcd.bootstrap) }}
            - --bootstrap-if-new
            {{- end }}
          env: [{name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}]
          readinessProbe: {tcpSocket: {port: 2379}}
          resources: {requests: {cpu: 100m, memory: 256Mi}}
          securityContext: {{- include "stitch.confined" list | nindent 12 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
      volumes:
        - {name: certs, secret: {secretName: {{ .Release.Name }}-etcd, defaultMode: 0440}}
  volumeClaimTemplates: {{- include "stitch.disk" (list . .Values.etcd.diskGiB) | nindent 4 }}
