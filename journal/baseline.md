# The baseline

The baseline is commit `7f5a5a32fdd85c8e4ccec81e04f21b838ace8323`: the first in which seven processes serve S3
through kills and clock skew, and the store has its crash and bit-rot tests. It uses `net/http`, an index lookup for each
key on each peer, and one request to each peer for each write. Use it only for measurement. It has bugs that were fixed
later, among them a `+` in a copy source that could copy the wrong object.

The first lab-load run, a few commits earlier and with the slot table added, gave no wrong answer and a GET p99 of 3.5 s
on 16 vCPUs. Much of that was memory that the virtual machine had never touched. With that excluded the baseline holds
the rate.
