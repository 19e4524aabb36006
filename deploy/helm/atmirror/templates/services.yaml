apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "atmirror.labels" . | nindent 4 }}
spec:
  selector: {{- include "atmirror.labels" . | nindent 4 }}
  ports:
    - { name: http, port: 2480, targetPort: http }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "atmirror.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true # No node is ready before it has reached the others.
  selector: {{- include "atmirror.labels" . | nindent 4 }}
  ports:
    - { name: peer, port: 2481, targetPort: peer }
