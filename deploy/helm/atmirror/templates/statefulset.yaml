{{- if not (and .Values.settings.relay .Values.settings.plc) }}
{{- fail "set settings.relay and settings.plc" }}
{{- end }}
{{- if and .Values.zones (gt (int .Values.nodes) 3) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "before Kubernetes 1.35 a pod is not told its zone, so with over three nodes the loss of a zone would stop shards: upgrade, or accept that with zones=false" }}
{{- end }}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "atmirror.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-peers
  replicas: {{ .Values.nodes }}
  podManagementPolicy: Parallel # The first node is not ready until the others have started.
  selector:
    matchLabels: {{- include "atmirror.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "atmirror.labels" . | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ add .Values.spareWaitSeconds 60 }}
      enableServiceLinks: false # They would be ATMIRROR_ variables.
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        fsGroup: 2480
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "atmirror.labels" . | nindent 18 }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- include "atmirror.labels" . | nindent 14 }}
      {{- end }}
      containers:
        - name: atmirror
          image: {{ required "set image to one that is built from the Dockerfile" .Values.image | quote }}
          ports:
            - { name: http, containerPort: 2480 }
            - { name: peer, containerPort: 2481 }
          envFrom:
            - secretRef:
                name: {{ required "set secretName to a Secret with ATMIRROR_SECRET and ATMIRROR_PASSWORD" .Values.secretName | quote }}
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            {{- if .Values.zones }}
            - name: ATMIRROR_ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
            {{- end }}
            - name: ATMIRROR_PEER_LISTEN
              value: 0.0.0.0:2481
            - name: ATMIRROR_ADVERTISE
              value: $(POD){{ include "atmirror.peerSuffix" . }}
            - name: ATMIRROR_JOIN
              value: {{ include "atmirror.join" . }}
            {{- range $flag, $value := .Values.settings }}
            - name: ATMIRROR_{{ $flag | upper | replace "-" "_" }}
              value: {{ join "," $value | quote }}
            {{- end }}
          livenessProbe:
            httpGet: { path: /healthz, port: http }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: http }
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # A restarted pod can be ready before the cluster can spare another, so it is the next one that waits. The image has no curl.
            preStop:
              exec:
                command:
                  - timeout
                  - {{ .Values.spareWaitSeconds | quote }}
                  - bash
                  - -c
                  - until (exec 3<>/dev/tcp/127.0.0.1/2480 && printf 'GET /restartz HTTP/1.0\r\n\r\n' >&3 && head -n 1 <&3 | grep -q ' 200 '); do sleep 1; done
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /data }
            - { name: seals, mountPath: /seals }
      volumes:
        - name: seals # It outlasts a container, but not its pod.
          emptyDir: { medium: Memory, sizeLimit: 16Mi }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
