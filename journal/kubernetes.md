# Kubernetes

The aim was a chart whose defaults respect four rules of the runtime: a server's identifier and address are fixed, no node is ready before a majority runs, this release is installed by
stopping all nodes, and a node that is down stays in the metadata until it is removed. No container engine was available.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Workers | A StatefulSet without volumes, and `remove.on.stop` | A Deployment: each killed pod would leave a node behind under its random name. A `preStop` hook with `cluster remove`: a second JVM within the pod's memory limit |
| A worker's address | The pod's IP address | A host name: DNS caches would delay every replacement, and a worker's address may change |
| Credentials and `servers` | The files of `cluster init` as a Secret, with the command printed by the chart | Generating them in templates: tools that only render a chart would replace them at each synchronization. With `servers` in the Secret, scaling cannot change the bootstrap voters |
| Entry point | `bin/gtflow node` with `--set` arguments | A script for containers: the kubelet's variable expansion suffices |
| Zones | Spread constraints, and the pod's topology label | Reading the Node object needs a cluster-wide role. A StatefulSet for each zone puts the zones into the fixed addresses |
| Upgrades | `stopped`, and a refusal of a new image while pods run | A rolling update would stall with its first server, and leave the cluster without tolerance |
| Liveness probe | None | `/health` fails everywhere without a majority |
| Jib | A module of its own | Jib skips modules that are packaged as a POM, such as the distribution |

The rejected options were not built.

## What the tests found

`KubernetesTest` runs etcd, the API server, the scheduler, and the controllers for StatefulSets, disruption budgets and claims, of version 1.34.3, with Helm 4.2. A test class replaces the kubelets and DNS. It took 263 s on 3 cores, so it is among the slow tests.

- Its first version passed although every worker waited 5 s for its removal and logged a timeout. The removal had taken 40 ms, but the worker waited for the outcome of its request, which is deleted with its record. It now waits for the removal itself, and the test checks the log.
- A rolling restart stalled after one server. That was the test's fault: `minReadySeconds` needs the time of the Ready condition.
- The certificate named only the servers, so HTTPS through the Service could not be verified. That led to `cluster init --host-name`.

Two mutations of the chart fail the test: without `remove.on.stop` the scaled-down workers remain in `status`, and with `OrderedReady` the servers never become ready.

## The image and container limits

The image was built with `-Dimage.base=scratch` (116 MB). Its layers were run read-only as user 10001 under `chroot`, with the host's JDK 17.0.15: a node with TLS and the Kafka port ran the word count, loaded all three native libraries, and exited on SIGTERM.
Mock files of cgroup v2 stated the limits, so nothing enforced them. The host had 126 GiB, and the process 3 cores.

| Limits | Heap, MiB | Processors | Collector |
|---|---|---|---|
| 512 MiB, 0.5 cores | 233 | 1 | Serial |
| 2 GiB, 4 cores | 1,229 | 3 | Parallel |
| 4 GiB, 2 cores | 2,458 | 2 | Serial |
| 16 GiB, 8 cores | 9,830 | 3 | G1 |

## Remaining, in order

1. Run the chart on a real cluster, and measure how long DNS caches keep a restarted server unreachable.
2. Give the disruption budget and rolling restarts a signal that data is fully rebuilt. Readiness means only contact with the controller.
3. Let the controller remove a worker with `remove.on.stop` that stays down. One that is killed, or stopped with all servers, and never replaced, still needs `cluster remove`.
4. Advertise separate addresses to clients outside the cluster's network, and bracket IPv6 addresses in a worker's HTTP URL.
5. Scale workers by `gtflow_needed_nodes`, which needs a metrics adapter.
