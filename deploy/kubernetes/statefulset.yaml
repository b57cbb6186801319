# Five servers. Found them first: see deploy/README.md. Needs Kubernetes 1.31 or later.
apiVersion: v1
kind: Service
metadata:
  name: driftproof
spec:
  clusterIP: None
  # Servers must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: { app: driftproof }
  ports:
    - { name: door, port: 7400 }
    - { name: renewals, port: 7400, protocol: UDP }
    - { name: peer, port: 7450 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftproof
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: driftproof }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftproof
spec:
  serviceName: driftproof
  replicas: 5
  # Pod driftproof-N is server N.
  ordinals: { start: 1 }
  # No server is ready without a majority, so they cannot start one after the other.
  podManagementPolicy: Parallel
  # A rolling update ignores the PodDisruptionBudget, and stops a server while others are down. Use roll.sh.
  updateStrategy: { type: OnDelete, rollingUpdate: null } # null clears the default of a set that exists
  selector:
    matchLabels: { app: driftproof }
  template:
    metadata:
      labels: { app: driftproof }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: driftproof }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: driftproof }
      containers:
        - name: server
          image: driftproof
          args: [server, "--config=/etc/driftproof/server-$(SERVER)/driftproof.toml", --witness-dir=/run/driftproof]
          env:
            - name: SERVER
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - { name: DRIFTPROOF_RECORD_DIR, value: /var/lib/driftproof-record }
            # Kubernetes 1.35 and later copy this label from the machine. Without it, the config file's zone counts.
            - name: DRIFTPROOF_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, for an archive in S3.
          envFrom:
            - secretRef: { name: driftproof-archive, optional: true }
          ports:
            - { name: door, containerPort: 7400 }
            - { name: renewals, containerPort: 7400, protocol: UDP }
            - { name: peer, containerPort: 7450 }
          startupProbe:
            httpGet: { path: /livez, port: door, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /livez, port: door, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: door, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
          volumeMounts:
            - { name: data, mountPath: /var/lib/driftproof }
            - { name: record, mountPath: /var/lib/driftproof-record }
            - { name: witness, mountPath: /run/driftproof }
            - { name: server-1, mountPath: /etc/driftproof/server-1, readOnly: true }
            - { name: server-2, mountPath: /etc/driftproof/server-2, readOnly: true }
            - { name: server-3, mountPath: /etc/driftproof/server-3, readOnly: true }
            - { name: server-4, mountPath: /etc/driftproof/server-4, readOnly: true }
            - { name: server-5, mountPath: /etc/driftproof/server-5, readOnly: true }
      volumes:
        # This outlives a restart of the container. In a new pod, the other servers confirm the disk instead.
        - { name: witness, emptyDir: { medium: Memory, sizeLimit: 1Mi } }
        - { name: server-1, secret: { secretName: driftproof-1, defaultMode: 0440 } }
        - { name: server-2, secret: { secretName: driftproof-2, defaultMode: 0440 } }
        - { name: server-3, secret: { secretName: driftproof-3, defaultMode: 0440 } }
        - { name: server-4, secret: { secretName: driftproof-4, defaultMode: 0440 } }
        - { name: server-5, secret: { secretName: driftproof-5, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
    # This reveals a data volume that is old, or founded again. Never restore it from a snapshot.
    # It stays almost empty, but takes every write of the log, and many classes allot IOPS and throughput by size.
    - metadata:
        name: record
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
