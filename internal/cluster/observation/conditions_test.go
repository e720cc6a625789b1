package observation

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// The keys are those of release 0.5.0, whose nodes exchange reports with this one during a rolling upgrade.
func TestEachConditionKeepsItsWireKey(t *testing.T) {
	for _, test := range []struct {
		status    replica.Status
		condition Conditions
		key       string
	}{
		{replica.Status{IsRecovering: true}, Recovering, "is_recovering"},
		{replica.Status{IsPolling: true}, Polling, "is_polling"},
		{replica.Status{HasLostData: true}, LostData, "has_lost_data"},
		{replica.Status{IsMajorityLost: true}, MajorityLost, "is_majority_lost"},
		{replica.Status{HasDiverged: true}, Diverged, "has_diverged"},
		{replica.Status{IsDamaged: true}, Damaged, "is_damaged"},
		{replica.Status{LacksDownloadSpace: true}, NoDownloadSpace, "lacks_download_space"},
		{replica.Status{IsNearSeriesLimit: true}, NearSeriesLimit, "is_near_series_limit"},
		{replica.Status{IsAtDiskReserve: true}, AtDiskReserve, "is_at_disk_reserve"},
	} {
		test.status.IsLeader = true
		if actual := NewReplicaReport(test.status).Conditions; actual != test.condition {
			t.Errorf("%s: the status gives conditions %b, expected %b", test.key, actual, test.condition)
		}
		report := NodeReport{Replicas: []ReplicaReport{{Shard: 3, LastIndex: 7, Conditions: test.condition}}}
		expected := `{"map_version":0,"free_bytes":0,"replicas":[{"shard":3,"id":0,"term":0,"commit_index":0,"applied_index":0,` +
			`"last_index":7,"last_term":0,"disk_bytes":0,"` + test.key + `":true}]}`
		if actual, err := json.Marshal(report); err != nil || string(actual) != expected {
			t.Errorf("encoded report = %s, error %v; expected %s", actual, err, expected)
		}
		var decoded NodeReport
		if err := json.Unmarshal([]byte(expected), &decoded); err != nil || !reflect.DeepEqual(decoded, report) {
			t.Errorf("%s: decoded report = %+v, error %v; expected %+v", test.key, decoded, err, report)
		}
	}
}
