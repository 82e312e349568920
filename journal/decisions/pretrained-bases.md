# Where a pretrained base is stored

A fine-tuned model starts from 90 MB or more of files that no shard exports. Pins made a process with other files stop
([plug-in pins](plug-in-pins.md)), but the operator still had to put the same files on every node, worker and restored cluster.

## Options

| Option | For | Against |
|---|---|---|
| Each process downloads from the hub, by revision | No storage | Every start needs the hub. 200 nodes download 200 times. A deleted repository makes a backup useless |
| An object of the object store | Three copies, repair, draining and the bucket exist already | Every key names an attempt, and is garbage unless a view references it. The sweep guard, unread data and the restore's inventory all reason about attempt ids, and a base would be an exception in each. Every node needs the files unpacked on its disk anyway, so there would be two stores |
| **A content-addressed directory on every node** | No part of a purge or a recovery changes. Repair is the same loop as the first download | It needs its own code for the bucket and for backups |

The third was built. The argument that decided it: a base is no user's data, so nothing that makes the object store hard applies to it. It needs no
fence against late writes, and its name is its digest.

One format serves peers, the bucket and backups: part 0 lists the files, and each further part is up to 8 MiB of one. Only the digest of the whole is verified,
before a rename gives the directory its name.

## The digest is in the specification

`[model] base_digest` is a key like any other, which a configuration may omit. So the existing rule for omitted keys gives it to joining nodes and to restores,
it is part of each checkpoint's key, and "the weights depend only on the specification and the records" stays literally true. In the pin it would have been set by
whichever process came first, after the ensemble exists.

A plug-in must set `takes_context` to get this. The manual of the previous release shows `options.base` as a path that the plug-in reads by itself, and that may differ between
machines or be a single file.

## Processes wait, and one downloads

The first sketch passed a downloader to the trainer, the predictor and the reducer. Now only a node's store, or one process of a worker, downloads. The others wait
for the directory, and find the base store in an environment variable, which a plug-in's child process and the conformance checks inherit without further code.
A restore and a node with an empty disk need only the model's version, so that is a class attribute, and neither waits for the base.

## What went wrong

- The hub client's snapshot directory also has whatever other programs downloaded from that repository, here a `README.md`. The digest would have differed between machines.
  The base is now a directory of links to the selected files.
- A part for an empty file was an empty object, for which a range request has no portable answer. Part 0 now creates all files.
- `base = "."` under `expunge up` would have copied the data directory, with its records, to where no purge reaches. That is refused.
- The test of a restore from the bucket failed twice on a busy machine, with "has not loaded ensemble". The first guess was that an ensemble counted as `ready` before any predictor served. That was true and is fixed, but was not the whole cause.
  After that restore no shard votes, so a predictor loads the empty ensemble without a reducer, and it is `ready`. The first sum then waits for the reducer to try and load the plug-in: 0.5 s on an idle machine. Beyond 2 s, a predictor refuses an
  unpromoted ensemble, by design. The test now promotes the ensemble first, for which a request waits. Loading plug-ins in the reducers ahead of the first sum would shorten that wait, and was not done.

## Limits

- The copy in a bucket is never deleted. A store cannot know that no other store is about to name it again.
- A receipt names the bases of the ensembles that exist when it is issued. Storing them with each erasure would add bytes to every status for a fact that is the same for all.
