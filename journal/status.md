# A status that is never falsely good

## Problem

An independent check found "Healthy" or "Safe" in states where neither was true, and a page that stayed green with four
nodes dead because some text was selected. The verdict also reported link and anti-entropy problems only when nothing
else was wrong. That rule existed to avoid noise, and it hid two healthy nodes that had made no pass for 20 minutes
behind a third node's catch-up.

## Conditions

Every condition is now listed. That needs another way to avoid false link warnings, which appeared when a node came back:
its peers still reported an hour without contact, for the second or two until their next status call.

| Option | Result |
|---|---|
| Cap the outage at the peer's uptime | Right after a restart, but not after a partition or a pause |
| Delay every warning by 30 s | A five-minute promise would be reported after five and a half, and a restart of the viewing node would hide everything for 30 s |
| Remember, on the viewing node, since when each fact has held | Chosen, with the uptime cap. A fact seen in the node's first 5 s counts as old. A node without any recent pass is reported with no delay. |

A peer's downtime comes from the other nodes when the viewer has restarted. The maximum of their reports is wrong if one
of them had a broken link for a day. So it is the minimum over the nodes that saw the peer healthy, and the maximum only
if all have restarted.

Reading the verdict for other false states found these: a restarted voter before its first pass, a catch-up that cannot
fit on its disk, digests that differ and never change, an emptied disk under "Safe", a node that refuses requests although
a majority answers its poll, and a hung `statfs`, which would have stopped the sampler and kept the last good metrics forever.

## The page

It used to skip the update while text was selected. It now changes only the DOM nodes that differ, so the selection
survives and nothing is skipped. Freshness is the wall-clock age of the request that produced the content, checked by a
timer and when the tab becomes visible. A frozen tab runs no code and keeps its title, so a hidden page puts the time in
its title. If the script does not load, a CSS animation shows the notice. All of these were checked in headless Chromium
on seven nodes, with `Page.setWebLifecycleState` for the freeze.

## The admin port

Each status request polled all peers. Serving the sampler's last result would bound that, but `plenum status` right after
a `kill` would say "Healthy" for two seconds. Instead a request waits for the next poll, and polls start at most every
250 ms. With all connection slots taken, that wait would hold each slot for 250 ms, so requests without the token then
accept a recent result, and their connections close after one answer.

A plain connection limit lets silent clients lock the operator out for the header timeout, once per 256 connections in
the listen backlog. A full table therefore evicts the connection that has waited longest for its client, after 50 ms.

6,000 connections polling `/v1/status` of one of seven local nodes, beside sequential 50 kB GETs through it. Three
alternating runs on 32 shared cores with a load average of about 60; GET p50 without the polling was 1.4 to 1.6 ms.

| | Before | After |
|---|--:|--:|
| GET p50, ms | 128, 68, 95 | 1.8, 1.6, 1.6 |
| The node's CPU, cores | 9.5, 7.5, 8.7 | 0.59, 0.62, 0.58 |
| Its open files | 6,083 | 302, 259, 253 |
| `plenum status`, s | 1.1, 0.1, 0.1, and wrong: "5 of 7 nodes vote" | 5.4, 4.4, 4.2 |

The operator's wait is the listen backlog of 4,096 at 1,000 accepts a second.
