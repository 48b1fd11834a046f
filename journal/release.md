# What a release holds

## The problem
Unpacked away from the checkout, the archive had 11 dead links, among them the auditor's verifier and the OpenAPI file. The Maven repository
lay beside it and held the simulator, the checker and the drill.

## The choices
- **Linked files keep the checkout's paths.** Moving the OpenAPI file to the top would be tidier, but the pages would then need rewriting as they are
  packed, and there is no public address to point the rest at. `ArchiveIT` follows every link and anchor; its first run found a README link to a renamed heading.
- **The Maven repository is inside the archive.** It is appended after Maven has ended, since the starter is not built before the archive's module.
- **`fenceline-testkit` stays in it,** with the log and agent that it starts. The manual offers it for users' own tests, and those must keep compiling.

## Log nodes on Kubernetes
A StatefulSet gives every replica the same Secrets, but each log node has keys of its own. These were weighed on paper.

| option | verdict |
| --- | --- |
| One Secret, and each pod picks its part | Every machine holds all five keys, so one machine could sign as a majority |
| Five StatefulSets of one replica | Nothing would keep them from being restarted together |
| **An init container that waits for the node's files on its volume** | Kept. It costs one command for each node, and the layout is the same as under systemd |

The manifests are checked by a real API server and scheduler, with machines that exist only as objects. That shows the spread over zones, which a
schema check would not. There is no kubelet, so the containers are run apart from that, in namespaces.
