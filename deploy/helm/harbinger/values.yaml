# Build it from deploy/Dockerfile, and push it to a registry of yours.
image: ""

# Five servers survive any two failures at once.
servers: 5

# The secret that holds ca.pem, server.pem and operator.token.
credentialsSecret: harbinger-credentials

# The TLS secret with which the servers serve HTTPS: tls.crt, and tls.key in PKCS #8 form. See docs/operating/install.md.
tlsSecret: ""

# Serves plain HTTP instead, so that keys and the operator's token cross the network in the clear unless a service mesh encrypts them.
plainHttp: false

# More names under which apps may call without a key, such as that of an ingress. The service's and the certificate's are known.
hosts: []

# For each server. These suit two million sensors: see docs/operating/sizing.md. Leave 1 GiB of memory beside the heap.
cores: 4
heap: 4g
memory: 5Gi
disk: 20Gi
storageClass: ""

# More options for `harbinger index`, such as --allow-origin=https://app.example.org.
options: []
