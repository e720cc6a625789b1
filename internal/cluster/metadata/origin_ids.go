package metadata

import "strings"

const (
	// RestoredFromRecordKey names the record that holds the ID of the backed-up cluster.
	RestoredFromRecordKey = "restored_from"
	// EarlierOriginsRecordKey names the record that holds that cluster's Status.OriginIDs, separated by spaces.
	EarlierOriginsRecordKey = "earlier_origins"
)

func (m *Map) listOriginIDs() []string {
	if m.Records[RestoredFromRecordKey] == "" {
		return nil
	}
	return append([]string{m.Records[RestoredFromRecordKey]}, strings.Fields(m.Records[EarlierOriginsRecordKey])...)
}
