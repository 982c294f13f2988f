# Changing the cluster's secret

## The problem

An independent tester (a model) who ran Sluice as an operator found that the secret could never be changed. Whoever had once seen the cluster file was root for good.

A search for every use of the secret, and of the file's other keys, gave this list.

| what | who holds it | what a rotation does |
| --- | --- | --- |
| tokens and TLS keys of peers, the admin API, the store, and each fleet's nodes and relays | every role; nodes, from their start | changes them in the running process |
| the root key of Sluice's own store, which is in the file but not derived | every role; nodes hold keys derived from it | the same. Otherwise the old file could still write itself a token |
| a bucket's keys | the same | the same, if the operator gives new ones |
| fleets' sealed secrets | the store, in every release of a record and in copies of it | keeps the old sealing key, to open with only |
| the store's claim, and the identity in the leader's record | the store | rewrites the claim, and remembers the old identity |
| the pin in every context file | people and jobs | goes on showing the old key to a caller who asks for it |
| root's token, dashboard links | people | ends them |
| other tokens, backups, cells | | nothing: none depends on the secret |

## Options

**How processes learn the new secret.** Sending it over the cluster's own connections needs no copying of files. But whoever has the old secret can join as a member and be sent the new one, and a
gateway or a pod has nowhere to keep it. So it travels as the first one did, in the file.

**Where the step is kept.** The first design had one file with both secrets, and a record in the store that said which was in force. That is one copy in place of three. But a role needs the
right key to read that record, and the store needs the record to know its keys. With the step in the file there is no such circle, and a process that crashes reads one file and is right. Neither design was measured; the first was not built.

**Nodes: replace them, or give them new keys.** Nodes of one fleet call each other, so each step would be a rollout of every fleet, through its stages and past any pause. A node now
takes new keys in one call.

**Who gives them.** The leader was the obvious choice, since it makes the keys in a start order. But an order can wait minutes for its program, and would then start a node with keys that are steps old.
The supervisor now puts its own keys in at the start, and passes new ones on under the same lock. A node takes them by compare-and-swap, so a call that waited in a paused node's socket undoes nothing.

**Sealed secrets: seal them again, or keep the old key.** Records compare sealed secrets by their bytes, across releases and between a preview and its parent. New bytes would look like changed secrets, and a record that is put back
from a copy would not open. Whoever had the old file could read those secrets already, so sealing again protects little. The file keeps the old sealing key.

## What went wrong

- The first run of the whole thing lost the store at step 3, in every process. The AWS SDK's signer caches its signing key by the access key and the date, and only the secret key had changed. So everybody reported
  step 2 and went on signing with the old key. Each secret key now has its own signer.
- The test with crashes passed in that same run, because it restarts every role at each step. Only the test in which nothing restarts found the fault.
- A supervisor derived a secret for any key that was spelled like a limited one, and so overwrote a session that the tests' STS had issued. An existing test of previews showed that. Sessions are now left alone.
- After step 3 the file looks as it does between rotations. A command that died before spreading it would, run again, have waited for ever. An empty file beside it now says that the step is unfinished.
  A field in the file itself would have been copied to the machines, and a command that was run there would have reported a rotation without making one.

## Counts

On `sluice up` with four nodes and two store processes, three rotations ran back to back beside six rollouts. All 6,140 requests succeeded, their record passed the check, and no process logged a warning.
With TLS and a preview, one rotation and one rollout failed none of 1,947.

## What is left

Connections that were opened with the old secret stayed open, until [a later fix](bug-old-secret-keeps-connections.md). A node of 0.3.0 cannot take new keys, so the command refuses to begin beside one.
