package reader

import (
	"fmt"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// dumpPolicies holds the retention policies of each database of an InfluxDB 1 dump.
type dumpPolicies map[string][]string

func (p dumpPolicies) addContext(context dumpContext) {
	if context.retentionPolicy != "" && !slices.Contains(p[context.database], context.retentionPolicy) {
		p[context.database] = append(p[context.database], context.retentionPolicy)
	}
}

func isAutogen(policy string) bool { return row.FormatBucket("", policy) == "" }

// checkDefault fails if the dump could split a database. Writes and queries that name no policy use the
// bucket of the database's own name, and a dump does not state which of its policies is their default.
func (p dumpPolicies) checkDefault(defaultPolicy string) error {
	for _, database := range slices.Sorted(maps.Keys(p)) {
		policies := p[database]
		named := slices.DeleteFunc(slices.Clone(policies), isAutogen)
		switch {
		case len(named) == 0, defaultPolicy != "" && isAutogen(defaultPolicy):
		case !slices.Contains(named, defaultPolicy):
			return fmt.Errorf("the database %.64q has the retention policies %s, and a dump does not state the default one; give it as --default-retention-policy, "+
				"or give --default-retention-policy autogen to store each other policy as a bucket like %.130q",
				database, joinNames(policies), row.FormatBucket(database, named[0]))
		case len(named) < len(policies):
			return fmt.Errorf("the retention policies %.64q and autogen of the database %.64q would share a bucket; "+
				"dump each with -retention, and import that of autogen with another --bucket", defaultPolicy, database)
		}
	}
	return nil
}
