# A site in Kubernetes

## Problem

Some hospitals run only containers. The image and the manifests had to be built and checked without a container engine, and without Kubernetes libraries in the product.

## Scheduling the refresh

| option | result |
|---|---|
| a CronJob that mounts the site's volume | The command socket is abstract, so another pod cannot reach it, and an import refuses a site that it cannot reach. Not built. |
| a CronJob that runs `kubectl exec` | It needs a second image, and an account that can read the patients' records. Not built. |
| a timer inside `site run` | An import that runs out of memory would stop the site. Not built. |
| a second container that runs `site refresh --if-due` every hour | Chosen. The schedule follows from the recorded last refresh, so a restart neither skips nor repeats a month. |

## The image

The first plan was an image with the binary alone, built by a Go library. But the mapping file must be edited, the secret must be copied out and back, and `kubectl cp` needs `tar`.
Each would have needed a new command. The image therefore has BusyBox, and the hospital builds it with umoci from its own Debian packages.

## Checks

A schema check cannot find a missing mount, a write to the read-only root, or a shell that ignores SIGTERM as process 1.
So the test also runs the manifests' commands in the unpacked image under bubblewrap, against a network of real processes. Its first run found that the refresh never started, because Debian's BusyBox has no `nice`.
