# A retired root key wrote through a node that had missed the rotation

**Found by** an independent model tester. A node was paused while the other six rotated the root key. A PUT with the old key, whose body arrived 2 s after the node
had resumed, replaced an object.

**Cause.** The root key was checked only at authentication, against the node's verdict from before the pause. An access key is checked again with each query.

**Fix.** Each authorization checks the root key after its query, whose majority has by then stated its settings. The admin port checks its token again before it
creates an access key, the only action with a body.

**Tests.** `TestRootKeyThatIsRetiredDuringAnUploadReplacesNothing` and `TestTokenThatIsRetiredDuringARequestCreatesNoKey`.

**Cost.** One atomic load for each request of the root key. An upload that outlasts the rotation of its key gets 403, as after a revocation.
