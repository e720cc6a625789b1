package metadata

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// AttachDirectory lets the node's reports ask whether the directory is full in a term in which it leads the metadata group. isFull does no I/O.
func (a *Agent) AttachDirectory(isFull func(topology.Term) bool) { a.isDirectoryFull.Store(&isFull) }

func (a *Agent) reportDirectory(report *nodeReport, term topology.Term) {
	if isFull := a.isDirectoryFull.Load(); isFull != nil {
		report.IsDirectoryFull = (*isFull)(term)
	}
}

func (list *problemList) addFullDirectory(s Status) {
	if s.IsDirectoryFull {
		list.add(SeverityWarning, fullDirectoryCondition, s.Metadata.Leader,
			"If names are a mistake, remove them with `sensorlog delete` and run `sensorlog directory rebuild`. Otherwise raise --directory-limit on all nodes.")
	}
}
