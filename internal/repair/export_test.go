package repair

import (
	"context"

	"plenum/internal/record"
)

// QuarantineRecords exposes quarantineRecords.
func (r *Repairer) QuarantineRecords(ctx context.Context, records []record.KeyVersion) error {
	return r.quarantineRecords(ctx, records)
}
