# One storage set of nodes 6, 7 and 8, beside the five servers. For another set, copy this with its name and ids.
# See deploy/README.md.
apiVersion: v1
kind: Service
metadata:
  name: driftproof-set1
spec:
  clusterIP: None
  # A node is ready only after the leader has reached it.
  publishNotReadyAddresses: true
  selector: { app: driftproof-set1 }
  ports:
    - { name: probes, port: 7400 }
    - { name: peer, port: 7450 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftproof-set1
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: driftproof-set1 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftproof-set1
spec:
  serviceName: driftproof-set1
  replicas: 3
  # Pod driftproof-set1-N is storage node N.
  ordinals: { start: 6 }
  podManagementPolicy: Parallel
  # A rolling update ignores the PodDisruptionBudget, and stops a node while others are down. Use roll.sh.
  updateStrategy: { type: OnDelete, rollingUpdate: null } # null clears the default of a set that exists
  selector:
    matchLabels: { app: driftproof-set1 }
  template:
    metadata:
      labels: { app: driftproof-set1 }
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: driftproof-set1 }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: driftproof-set1 }
      containers:
        - name: storage
          image: driftproof
          args: [storage, "--config=/etc/driftproof/storage-$(NODE)/driftproof.toml"]
          env:
            - name: NODE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            # Kubernetes 1.35 and later copy this label from the machine. Without it, the config file's zone counts.
            - name: DRIFTPROOF_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, for an archive in S3.
          envFrom:
            - secretRef: { name: driftproof-archive, optional: true }
          ports:
            - { name: probes, containerPort: 7400 }
            - { name: peer, containerPort: 7450 }
          startupProbe:
            httpGet: { path: /livez, port: probes, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /livez, port: probes, scheme: HTTPS }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: probes, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
          securityContext: { readOnlyRootFilesystem: true, allowPrivilegeEscalation: false }
          volumeMounts:
            - { name: data, mountPath: /var/lib/driftproof }
            - { name: storage-6, mountPath: /etc/driftproof/storage-6, readOnly: true }
            - { name: storage-7, mountPath: /etc/driftproof/storage-7, readOnly: true }
            - { name: storage-8, mountPath: /etc/driftproof/storage-8, readOnly: true }
      volumes:
        - { name: storage-6, secret: { secretName: driftproof-6, defaultMode: 0440 } }
        - { name: storage-7, secret: { secretName: driftproof-7, defaultMode: 0440 } }
        - { name: storage-8, secret: { secretName: driftproof-8, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
