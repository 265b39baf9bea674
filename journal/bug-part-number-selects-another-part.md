# partNumber selected another part than GetObjectAttributes listed

**Found by** an independent model tester.

**Symptom.** For an upload with parts 2 and 3, `GET ?partNumber=2` returned the bytes that GetObjectAttributes listed as part 3.

**Cause.** GET counted positions, and GetObjectAttributes reported the upload's numbers.

**Fix.** Both count positions. Changing GET instead would break clients that download parts 1 to `x-amz-mp-parts-count`.

**Tests.** `TestObjectAttributesNumberPartsAsGetObjectDoes` in `internal/s3`. `TestGetObjectAttributes` expected the upload's numbers,
and now expects positions.

**Cost.** None.
