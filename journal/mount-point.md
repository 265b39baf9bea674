# Noticing that the data disk is not mounted

An empty mount point and a new disk both look like an empty directory. The second must refill by itself, and the first
must not, because 60 TB would go to the root file system.

| Option | Verdict |
|---|---|
| Require a command before any start on an empty directory | Adds a step to the first start and to each disk replacement. |
| Refuse the root file system | Breaks `plenum dev` and hosts with one disk. |
| Remember the disk's UUID | Refuses a replacement disk. |
| Look the mount point up in `/proc/self/mountinfo` | systemd's sandbox bind-mounts the state directory, so it is listed without a disk too. |
| **Remember, on another file system, where the device number changed along the path** | Chosen. |

The record is beside the configuration file. The unit makes `/etc` read-only, so it passes a second state directory.
A host that has never seen its disk has no record, and only logs a warning. A container cannot see that the host
directory behind its volume has lost its disk.

That fills the wrong file system, but loses no write: the node treats the empty directory as a wiped disk, and the disk that is mounted over it later as a restored one.
A model developer swapped the directories under three real processes, with and without the witness. After a write that only the
temporary directory and one stopped node held, reads got 503, and the new value once that node was back.

## Body disks

A running store treats an empty directory that it has used as a missing disk, and copies its bodies to the other disks.
That is right for a dead disk, and costs 10 TB of copying for a mount that is merely late at boot. So a start is refused,
by the same check with one record for each directory. The step for a dead disk is to take it out of
`storage.body_directories`; a flag would have to be removed again, and a forgotten one would turn the check off. The check
runs once for each process, so that reopening the store after a disk has died does not end the node.
