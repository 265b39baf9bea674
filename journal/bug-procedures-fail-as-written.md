# Five procedures of the manual failed as written

**Found by** an independent model tester. The common cause was that no test ran them. The tests below, in `test/clients`, read their
commands from the manual.

| Symptom | Fix | Test |
|---|---|---|
| The rolling restart polled `/-/ready`, which is 200 during a catch-up. | It waits until status has no recovery or catch-up. | `TestRollingRestartWaitsForTheCatchUp` |
| The export from a backup read the live body disks. | The command has `--body-dir`. | `TestBackupOfOneNodeRestoresThatNodeAndTheWholeCluster` |
| The policy for a prefix was refused. | Its resource is an ARN. | `TestPolicyOfTheManualPublishesOnePrefix` |
| The rig's key could not write Zarr, which deletes absent chunks. | The key has `delete`. | `TestRigKeyOfTheManualWritesZarr` |
| TensorStore did not trust a private CA. | `TENSORSTORE_CA_BUNDLE` | `TestTensorStoreTrustsAPrivateCAAsTheManualSays` |

Two simpler loops were rejected. `/-/current` is 200 in the first seconds of a catch-up, and while another member is down. `Healthy` never comes
while a member is down, or during a change of configuration.

Status had a gap of its own: a restarted node counted as behind only once it reached a majority of its peers. Before its first pass, it
now does if it differs from all peers that it reaches (`TestRestartedNodeIsBehindBeforeItReachesAllPeers`).

**Cost.** A rolling restart takes as long as the catch-ups.
