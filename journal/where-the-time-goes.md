# Where the time goes at full size

## The question for separate machines

One machine with 32 cores holds a tenth of the lab's objects: seven copies of 180 million take 217 GB. At that size the index fits in its cache,
and all nodes share one disk, one page cache and a loopback without delay. So these runs cannot say what limits the main job with 180 million
objects, the lab's request rate and a real round trip: the returning node's CPU, its disk, its donors, or waiting for one another.
The smallest cluster that can has seven servers and two generators, with eight cores each.
