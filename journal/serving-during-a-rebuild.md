# Serving through peers while the index is rebuilt

## The problem

A node opened its ports after its store. An independent model tester timed a rebuild of the index at 7.5 µs an object, which is over 20 minutes at the lab's size. For that time the node refused its clients, and
the other nodes called it unreachable, so an operator was likely to restart it and begin the rebuild again.

## Options

| Option | Verdict |
|---|---|
| Let the store serve while it replays | Every method of the store would need a state in which the index is incomplete, and one mistake there is a wrong answer. Not built. |
| Run the node on an empty store | Tried: the node never became ready, because its peers require the history and the epoch of a coordinator. |
| Run it on a stopped, empty store that has the log's last member state (chosen) | A node with a failed disk already serves that way, so no layer above the store has a new state. |

The first frame of each segment has the member state, and so does each frame that changes it. One scan of the last segment thus finds it. When the rebuild ends, the node drains and builds its layers again, as for any reopening.
Its ports are closed for a few milliseconds then. A rebuild that takes less than 500 ms is awaited, and so is that of a single node, which has no peer to ask.

## Result

With 600,000 objects in a log of 98 MB, on four cores of a busy machine, the node was ready 1.3 s after its start and voted after 6.8 s (one run). The scan for the member state took 0.7 s of that, and grows only up to one segment of 256 MiB.
The 500 ms then still followed the scan, and now include it. The scan has since stopped decoding the changes, and the rebuild has [its own entry](index-rebuild.md).

The tests are in `internal/node/rebuild_test.go`.
