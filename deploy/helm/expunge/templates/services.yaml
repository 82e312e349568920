# Gives each pod its advertised name. A node needs its peers to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "expunge.selector" (list . "node") | nindent 4 }}
  ports:
    - { name: gateway, port: 8700 }
    - { name: predictor, port: 8701 }
    - { name: grpc, port: 8711 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
spec:
  selector: {{- include "expunge.selector" (list . "node") | nindent 4 }}
  ports:
    - { name: gateway, port: 8700 }
    - { name: predictor, port: 8701 }
    - { name: grpc, port: 8711 }
