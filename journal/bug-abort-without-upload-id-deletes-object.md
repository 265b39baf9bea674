# An Abort without an upload ID deleted the object

**Found by** an independent model tester, with the AWS SDK for JavaScript.

**Symptom.** That SDK omits required query and header members that are `undefined`. An error handler that aborts an upload
whose creation failed therefore sent `DELETE /bucket/key?x-id=AbortMultipartUpload`, got 204, and deleted the key's object.
A CopyObject without a source replaced the object with 0 bytes, and an UploadPart without an ID replaced it with the part.

**Cause.** Routing fell back to the plain operation of the method, and `x-id` was accepted with any value.

**Fix.** `validateOperationName` answers 400 `InvalidRequest` to a write whose `x-id` is not the selected operation, and names
the missing parameter or header. That covers operations which Plenum does not know. A read is refused only if it lacks the selector
of a known operation, as ListParts without an ID does. Refusing every mismatch was rejected: clients send HEAD to the URL of a GetObject.

**Test.** `TestRequestThatLacksTheSelectorOfItsNamedOperationChangesNothing` in `internal/s3`.

**Cost.** One lookup in the query of each request; see [fix-costs.md](fix-costs.md).
