package directory

import (
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// The metadata group stores the table's records as the string readings of one series. Their timestamps count from 0.
const (
	recordsMeasurement = "directory"
	recordsField       = "records"
	// maxChunkBytes is the size of one reading. A record may span readings of one log entry.
	maxChunkBytes = 32 << 10
	// maxEntryBytes is about the most records in one log entry. A large entry would delay the group's heartbeats.
	maxEntryBytes = 256 << 10
)

var recordsSourceKey = row.AppendLabel(nil, row.MeasurementLabel, recordsMeasurement)

// loadTable replays the stored records, and returns the timestamp for the next ones.
func loadTable(snapshot *store.Snapshot, shardCount int) (loaded *table, nextTimestamp int64, err error) {
	loaded = newTable(shardCount)
	source, found := snapshot.Catalog().LookupSource(recordsSourceKey)
	if !found {
		return loaded, 0, nil
	}
	var records []byte
	selection := catalog.Selection{Source: source, Fields: []row.FieldIndex{0}}
	err = snapshot.NewReader().Read(selection, row.AllTime, func(_ row.FieldIndex, timestamps []int64, values *codec.Column) error {
		for index, timestamp := range timestamps {
			records = append(records, values.Value(index).Text...)
			nextTimestamp = timestamp + 1
		}
		return nil
	})
	if err == nil {
		err = loaded.replayRecords(records)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("loading the directory: %w", err)
	}
	return loaded, nextTimestamp, nil
}

// encodeRecords returns the command that stores records from timestamp on. Applying it twice changes nothing.
func encodeRecords(records []byte, timestamp int64, term topology.Term) (command []byte, nextTimestamp int64) {
	command = row.AppendBatchHeader(make([]byte, 0, len(records)+len(records)/64+128), row.BatchHeader{HasNamedRows: true, Epoch: consensus.EpochOf(term)})
	for len(records) > 0 {
		size := min(len(records), maxChunkBytes)
		command = row.AppendNamedRow(command, recordsSourceKey, timestamp, row.NamedField{Name: recordsField, Value: row.StringValue(records[:size])})
		records = records[size:]
		timestamp++
	}
	return command, timestamp
}

// encodeTruncation returns the command that deletes the records before timestamp.
func encodeTruncation(timestamp int64) ([]byte, error) {
	selector := fmt.Sprintf("{%s=%q}", row.MeasurementLabel, recordsMeasurement)
	return store.EncodeDeletion([]string{selector}, row.TimeRange{Min: math.MinInt64, Max: timestamp - 1})
}
