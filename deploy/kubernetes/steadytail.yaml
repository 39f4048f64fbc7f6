# Three secured nodes. docs/deployment.md makes the secret, and founds the cluster.
apiVersion: v1
kind: Service
metadata:
  name: steadytail
spec:
  clusterIP: None
  # A node catches up from its peers before it is ready, so they must find it before then.
  publishNotReadyAddresses: true
  selector:
    app: steadytail
  ports:
    - {name: store, port: 7400}
    - {name: store-udp, port: 7400, protocol: UDP}
    - {name: http, port: 7700}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: steadytail
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: steadytail
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: steadytail
spec:
  serviceName: steadytail
  replicas: 3
  # After a full stop no node becomes ready alone.
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: steadytail
  template:
    metadata:
      labels:
        app: steadytail
    spec:
      terminationGracePeriodSeconds: 30 # A node ends within 25 s of SIGTERM.
      # A change of every file's owner after a power cut would make the folder count as a copy.
      securityContext: {runAsNonRoot: true, fsGroup: 10001, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: steadytail
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app: steadytail
      containers:
        - name: node
          image: steadytail:0.6.0
          env:
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          command: [bash, -ec]
          args:
            - |
              domain=steadytail.$NAMESPACE.svc.cluster.local
              cd /var/lib/steadytail
              # A removed node's name is never used again, but a pod's is. So a pod whose new volume
              # is turned away under that name tries the next one at its restart.
              if [[ -e data/control/removed && ! -s data/control/node ]]; then
                echo >>earlier-lives
                rm data/control/removed
              fi
              name=$HOSTNAME
              if [[ -e earlier-lives ]]; then name+=.$(wc -l <earlier-lives); fi
              cat >/tmp/steadytail.conf <<END
              cluster = $NAMESPACE
              name = $name
              zone = ${ZONE:?the pod has no zone label: see docs/deployment.md}
              data = /var/lib/steadytail/data
              seeds = steadytail-0.$domain:7400, steadytail-1.$domain:7400, steadytail-2.$domain:7400
              listen = 0.0.0.0
              advertise = $HOSTNAME.$domain
              http-listen = 0.0.0.0
              allow-insecure = http
              tls-ca = /etc/steadytail/ca.pem
              tls-certificate = /etc/steadytail/node.pem
              tls-key = /etc/steadytail/node.key
              users = /etc/steadytail/users
              shards = 2
              cache = 2GiB
              index = 1GiB
              END
              exec steadytail server --config /tmp/steadytail.conf
          ports:
            - {name: store, containerPort: 7400}
            - {name: store-udp, containerPort: 7400, protocol: UDP}
            - {name: http, containerPort: 7700}
          readinessProbe:
            httpGet: {path: /ready, port: http}
            periodSeconds: 2
            timeoutSeconds: 6 # A node waits up to 5 s for its loops.
          livenessProbe:
            httpGet: {path: /health, port: http}
            initialDelaySeconds: 30
            timeoutSeconds: 6
            failureThreshold: 6
          # No CPU limit: a throttled period stalls every read for up to 100 ms.
          resources:
            requests: {cpu: "4", memory: 6Gi}
            limits: {memory: 6Gi}
          volumeMounts:
            - {name: data, mountPath: /var/lib/steadytail}
            - {name: security, mountPath: /etc/steadytail, readOnly: true}
      volumes:
        - name: security
          secret: {secretName: steadytail, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
